#!/usr/bin/env python3
"""A shared interlock is renamed while its one place is taken. An actor that is appended in a new shard takes it too.

--control   the interlock is not renamed
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

RULES = """[[synchronizer]]
name = "lane"
scope = ["rig"]
[[synchronizer.interlock]]
message = "enter"
after = "enter"
until = "exit"
key = "zone"
at_most = 1
shared = true
kept_by = ["rig/0"]
"""


def enters(c, actor):
    b = Button(c)
    report = b.send(actor, "enter", {"zone": "k"}, "control", 1000)[0]
    b.proc.kill()
    say(actor, report)
    return report["outcome"] == "delivered"


def test():
    c = Cluster(rigs(1) + MOTORS, RULES)
    need(enters(c, "rig/0"), "the first did not enter")
    c.down()
    if not CONTROL:
        c.edit("rules.toml", '"lane"', '"crane-lane"')
    c.up()
    c.down()
    c.edit("cluster.toml", MOTORS, MOTORS + rigs(3) + MOTORS)
    c.up()
    need(not enters(c, "rig/3"), "the one that is appended to the old shard is not held either")
    return enters(c, "rig/1")


main(test)
