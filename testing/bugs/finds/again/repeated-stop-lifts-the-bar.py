#!/usr/bin/env python3
"""Two buttons stop a machine, and one resumes. The other repeats its stop, and the machine's commands pass again.

The move comes from a message that the interlock does not list, and its handler does not read the latch. With `--control` the stop is not repeated."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

RULES = (
    TRIP + 'interlock = [{ message = "drive", after = "stop", until = "resume", paired_by = "@sender" }]\n'
)


def test():
    c = Cluster(rigs(1) + MOTORS, RULES)
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    grant = "--priority safety --target rig --kind stop --kind resume".split()
    seven, eight = (Button(c, key=c.key(f"button-{n}", *grant)) for n in (7, 8))

    def moves():
        began = now()
        operator.send("rig/0", "plain", {"then": "send @motor/0 drive control 500"}, "control", 500)
        sleep(0.5)
        return "drive" in gateway.since(began)

    wait_for("first move", lambda: operator.send("rig/0", "resume", within=1000) and moves())
    for button in (seven, eight):
        button.must("rig/0", "stop", within=1000)
    say("under two stops, before any resume, it moves:", moves())
    eight.must("rig/0", "resume", within=1000)
    need(not moves(), "it moved after the first resume")
    if not CONTROL:
        seven.must("rig/0", "stop", within=1000)
    moved = moves()
    say("button 7 has sent no resume, and it moves:", moved)
    return moved


main(test)
