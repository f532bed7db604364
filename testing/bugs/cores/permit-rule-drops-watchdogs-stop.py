#!/usr/bin/env python3
"""A rule that permits something only after a stop makes the runtime drop a watchdog's stop, as an overdue opening.

People may `enter` rig/1 only between its `stop` and its `resume`. A watchdog on rig/0, in another zone, stops rig/1.
The zones are cut apart for 1.5 s, in which the watchdog lapses and rig/1 gets a resume for an earlier stop. The alarm
is owed through any outage, and is a declared trip. It never runs, and the gateway is never told to brake.
  --interlock   the same rule, as an interlock that `resume` closes and `stop` opens
  --control     there is no rule for `enter`
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *

WATCHDOG = """[[synchronizer]]
name = "watch"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "300ms"
otherwise = { send = "stop", with = {}, to = ["rig/1"], deadline = "50ms" }
"""
DOOR = '[[synchronizer]]\nname = "door"\nscope = ["rig/1"]\n' + (
    'interlock = [{ message = "enter", after = "resume", until = "stop" }]\n'
    if "--interlock" in sys.argv
    else 'requires = [{ message = "enter", after = "stop", revoked_by = "resume" }]\n'
)


def test():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + MOTORS
    c = Cluster(entries, TRIP + WATCHDOG + ("" if CONTROL else DOOR), zones="aaabbb")
    button, gateway = Button(c), Gateway(c, "motor/1")
    button.must("rig/1", "stop")
    button.must("rig/0", "beat", None, "control")
    c.cut_nodes([0, 1, 2], [3, 4, 5])
    sleep(1)
    button.must("rig/1", "resume")
    resumed = now()
    sleep(0.5)
    c.heal()
    sleep(4)
    button.do("rig/1", "drive 500")
    sleep(0.3)
    state = button.where("rig/1")
    say("rig/1's safety turns:", [text for text, _ in state["turns"]], "| stopped:", state["stopped"])
    say("its gateway since the resume:", gateway.show(resumed), "| rig/0:", reports(button.where("rig/0")))
    return not state["stopped"]


main(test)
