#!/usr/bin/env python3
"""A new stop from an actor whose shard has lost turns reaches three healthy replicas, and trips nothing.

It has the number of a stop from the lost turns, so the gateway takes it for a copy. The leader refuses it as `restored`.
--control: the lost turns sent another safety message. The new stop is refused all the same, but brakes and latches.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(1, 'node = "n3"') + MOTORS, TRIP, zones="aaabbb")
    b, gateway = Button(c), Gateway(c, "motor/0")
    b.do("rig/1", "send rig/0 urgent safety 200")
    sleep(0.5)
    c.kill(5)
    b.do("rig/1", f"send rig/0 {'urgent' if CONTROL else 'stop'} safety 200")
    sleep(0.5)
    b.must("rig/0", "resume")
    c.kill(3, 4)
    for n in (3, 4):
        shutil.rmtree(f"{c.dir}/data/n{n}")
    for n in (3, 4, 5):
        c.start(n)
    sleep(3)
    c.run("go-on-without", "n3", "--accept-loss", "--timeout", "15", check=True)
    c.healthy()
    sleep(25)
    b, began = Button(c), now()
    b.do("rig/1", "send rig/0 stop safety 200")
    sleep(1)
    b.do("rig/0", "drive 500")
    sleep(0.5)
    say("rig/1 was told", b.where("rig/1")["notes"], "The gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
