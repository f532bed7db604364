#!/usr/bin/env python3
"""A `deadline` rule ends a late safety timer that closes an interlock, if that also opens another. The crane drives.

`stop` closes the interlock on `drive`, and opens that on `enter`. Its timer falls due while the nodes are paused.
  --control   there is no rule for `enter`
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *

LANE = """[[synchronizer]]
name = "lane"
scope = ["rig"]
deadline = [{ message = "stop", within = "20ms" }]
interlock = [{ message = "drive", after = "stop", until = "resume" }]
"""
DOOR = """[[synchronizer]]
name = "door"
scope = ["rig"]
interlock = [{ message = "enter", after = "resume", until = "stop" }]
"""


def test():
    c = Cluster(rigs(1) + MOTORS, LANE + ("" if CONTROL else DOOR))
    button = Button(c)
    button.do("rig/0", "timer stop 500")
    sleep(0.4)
    c.pause(0, 1, 2)
    sleep(0.3)
    c.unpause(0, 1, 2)
    sleep(1)
    drive, state = button.send("rig/0", "drive", None, "control")[0], button.where("rig/0")
    say("safety turns:", [text for text, _ in state["turns"]], "| reports:", reports(state))
    say("drive:", drive["outcome"])
    return drive["outcome"] == "delivered"


main(test)
