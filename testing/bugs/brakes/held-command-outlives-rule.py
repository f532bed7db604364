#!/usr/bin/env python3
"""A command with a release time is handed over long after the interlock that permitted it has closed.

`plain` is permitted by an interlock, and sends `drive` for release in 2 s. 0.3 s later `beat` closes the interlock.
No fault. With --control the gateway's link is down until then, so the command "has not left", and it is withdrawn.
"""

from rig import *

LOCK = '[[synchronizer]]\nname = "lock"\nscope = ["rig"]\n[[synchronizer.interlock]]\nmessage = "plain"\nafter = "beat"\nuntil = "go"\n'


def test():
    c = Cluster(lab(), rigs(1) + MOTORS, LOCK + TRIP)
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    if CONTROL:
        c.cut_client(gateway)
    operator.must("rig/0", "plain", {"then": "send @motor/0 drive control 3000 2000"}, "control")
    sleep(0.3)
    operator.must("rig/0", "beat", None, "control")
    closed = now()
    c.heal()
    say("the interlock is closed:", operator.send("rig/0", "plain", None, "control")[0].get("detail"))
    sleep(3)
    say(
        "since it closed, the gateway has had:",
        gateway.show(closed),
        "| the actor:",
        operator.where("rig/0")["notes"],
    )
    return "drive" in gateway.since(closed)


main(test, needs_lab=True)
