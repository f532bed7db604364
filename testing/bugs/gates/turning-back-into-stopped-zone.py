#!/usr/bin/env python3
"""A carrier that turns back during a crossing is told `joined` for a stopped zone, and gets no stop.

rig/1 (zone b) asks to cross from the quay to the yard, and its nodes lose power. The quay is stopped meanwhile: rig/0
brakes, and the stop to rig/1 expires. When the nodes are back, rig/1 asks to cross back, is told `joined`, and drives.
With --control it asks once the first crossing is over, and gets the default stop.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *


def once():
    sets = changing("quay", '"rig/0", "rig/1"', more='kept_by = ["rig/0"]')
    sets += changing("yard", "", more='kept_by = ["rig/0"]')
    c = Cluster(rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + MOTORS + sets, TRIP, zones="aaabbb")
    gateway, operator = Gateway(c, "motor/1"), Button(c)
    sleep(1)
    operator.do("rig/1", "join yard; leave quay")
    c.kill(3, 4, 5)
    stopped = now()
    reports = operator.send("quay", "stop", {"zone": "quay"}, how="broadcast", within=20)
    sleep(1)
    for n in (3, 4, 5):
        c.start(n)
    operator.where("rig/1")
    sleep(4 if CONTROL else 0)
    operator.do("rig/1", "join quay; leave yard | drive 2000")
    sleep(4)
    say(
        [(it["to"], it["outcome"]) for it in reports], operator.where("rig/1")["notes"], gateway.show(stopped)
    )
    moved = "drive" in gateway.since(stopped)
    c.close()
    return moved


main(lambda: sum(once() for _ in range(3)))
