#!/usr/bin/env python3
"""shifts-1. `apply` renames a shared interlock while a machine holds a key. Another zone then loses its disks, and goes on
by order. Its machine must not enter that key.

--restart: the first zone's nodes restart one by one after the edit, and so brief the others on the old rule.
--control: the interlock keeps its name.
"""

import sys

from rig import *

LANE = """[[synchronizer]]
name = "lane"
scope = ["rig"]
interlock = [{ message = "enter", after = "enter", until = "exit", key = "zone", at_most = 1, shared = true, kept_by = ["rig/0"] }]
"""
WEST, EAST = (0, 1, 2), (3, 4, 5)


def test():
    c = Cluster(rigs(1, 'zone = "west"') + rigs(1, 'zone = "east"'), LANE, ("west",) * 3 + ("east",) * 3)
    Button(c).must("rig/0", "enter", {"zone": "k"}, "control", 2000)
    if not CONTROL:
        c.edit("rules.toml", '"lane"', '"crane-lane"')
        applied = c.run("apply")
        need(applied.returncode == 0, applied.stderr)
    for n in WEST if "--restart" in sys.argv else ():
        c.term(n)
        c.start(n)
        c.healthy()
    enters = lambda: Button(c).send("rig/1", "enter", {"zone": "k"}, "control", 2000)[-1]
    need(enters()["outcome"] != "delivered", "the lane is open before the loss")
    c.kill(*EAST)
    sh(f"cd {c.dir} && rm -r data/n3 data/n4 data/n5")
    c.start(*EAST)
    sleep(3)
    order = c.run("go-on-without", "n3", "--accept-loss")
    need(order.returncode == 0, order.stderr)
    c.healthy()
    sleep(2)
    say(report := enters())
    return report["outcome"] == "delivered"


main(test)
