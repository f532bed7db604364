#!/usr/bin/env python3
"""A first start needs no order, but one on busy cores can leave a shard's machines held.

It starts new clusters while their nodes stutter. With --control none does.
"""

import random
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import CONTROL, MOTORS, TRIP, Cluster, main, now, rigs, say, sleep


def is_held_at_first_start() -> bool:
    cluster = Cluster(rigs(3) + MOTORS, TRIP, start=False)
    cluster.start(0, 1, 2)
    end = now() + 1.5
    while now() < end and not CONTROL:
        cluster.pause(n := random.randrange(3))
        sleep(random.uniform(0, 0.02))
        cluster.unpause(n)
        sleep(random.uniform(0, 0.002))
    cluster.healthy()
    sleep(0.2)
    holds = cluster.status()["holds"]
    cluster.close()
    return bool(holds)


def test() -> bool:
    held = sum(is_held_at_first_start() for _ in range(20))
    say(held, "of 20 first starts were held")
    return held > 0


main(test)
