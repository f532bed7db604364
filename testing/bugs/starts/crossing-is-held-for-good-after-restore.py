#!/usr/bin/env python3
"""A zone that keeps two sets fails while an actor of another zone crosses from one to the other, and is restored from a
backup that is older than the actor's first join. The actor then has no ordinary turn until its shard's next takeover.

--control   the backup is taken after that join
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

KEEPERS = (3, 4, 5)
KEPT = 'kept_by = ["rig/1"]'
ENTRIES = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + MOTORS
ENTRIES += changing("yard", "", more=KEPT) + changing("dock", "", more=KEPT)


def back_up(c):
    c.down()
    for n in KEEPERS:
        shutil.copytree(f"{c.dir}/data/n{n}", f"{c.dir}/backup/n{n}")
    c.up()


def test():
    c = Cluster(ENTRIES, TRIP, zones=("a",) * 3 + ("b",) * 3)
    if not CONTROL:
        back_up(c)
    Button(c).joins("rig/0", "join yard")
    if CONTROL:
        back_up(c)
    b = Button(c)
    c.kill(*KEEPERS)
    b.do("rig/0", "join dock; leave yard")
    c.down()
    for n in KEEPERS:
        shutil.rmtree(f"{c.dir}/data/n{n}")
        shutil.copytree(f"{c.dir}/backup/n{n}", f"{c.dir}/data/n{n}")
    c.up()
    sleep(5)
    b = Button(c)
    outcomes = [b.send("rig/0", "plain", None, "control", 3000)[-1] for _ in range(5)]
    say("its messages:", outcomes)
    say("yard:", b.reached("yard"), "dock:", b.reached("dock"), "status:", c.run("status").returncode)
    return all(it.get("outcome") != "delivered" for it in outcomes)


main(test)
