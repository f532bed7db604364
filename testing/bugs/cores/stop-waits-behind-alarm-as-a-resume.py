#!/usr/bin/env python3
"""A stop that opens some interlock is taken for a resume, and waits behind a safety alarm until it is missed.

People may `enter` only between `stop` and `resume`. A watchdog raises the safety alarm `urgent`, whose handler fails
and is tried again. Resumes wait behind such an alarm, and stops must not.
  --control   there is no rule for `enter`
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *

WATCHDOG = """[[synchronizer]]
name = "watch"
scope = ["rig"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "100ms"
otherwise = { send = "urgent", with = { then = "fail" }, deadline = "50ms" }
"""
DOOR = """[[synchronizer]]
name = "door"
scope = ["rig"]
interlock = [{ message = "enter", after = "resume", until = "stop" }]
"""


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP + WATCHDOG + ("" if CONTROL else DOOR))
    button = Button(c)
    button.must("rig/0", "stop")
    button.must("rig/0", "resume")
    button.must("rig/0", "beat", None, "control")
    sleep(0.5)
    outcomes = [button.send("rig/0", "stop", within=500)[0] for _ in range(5)]
    say("stops:", [(it["outcome"], it.get("reason")) for it in outcomes])
    return all(it["outcome"] != "delivered" for it in outcomes)


main(test)
