#!/usr/bin/env python3
"""A replica that has missed a crossing trips the carrier for the zone that it has left, and not for the one it is in.

One node is cut off from its two peers, but not from clients. rig/0 then crosses from `quay` to `yard`. 3 s after `joined`:
  (default)  `quay` is stopped and resumed. The button is told of no recipient, yet the carrier is latched, and stays so.
  --member   the two peers die, and `yard` is stopped. The one replica passes no trip.
  --no-roll  the same, but the button starts only once they are dead, so nobody tells it who is in `yard`.
With --control the node is cut off only after the crossing.
"""

from rig import *

SETS = """[[set]]
name = "yard"
members = []
may_join = ["rig"]
kept_by = ["rig/0"]
[[set]]
name = "quay"
members = ["rig"]
may_join = ["rig"]
"""


def test():
    c = Cluster(lab(), rigs(1) + MOTORS + SETS, TRIP)
    gateway, operator, button = Gateway(c, "motor/0"), Button(c), Button(c, "--braked")
    if not CONTROL:
        c.cut_nodes([2], [0, 1])
    operator.until_delivered("rig/0", "plain", {"then": "join yard; leave quay"}, "control")
    wait_for("join", lambda: operator.where("rig/0")["notes"])
    sleep(0.5)
    c.cut_nodes([2], [0, 1])
    sleep(2.5)
    pressed = now()
    if "--member" in sys.argv or "--no-roll" in sys.argv:
        c.kill(0, 1)
        if "--no-roll" in sys.argv:
            button = Button(c, "--braked")
        say("yard's stop:", button.send("yard", "stop", how="broadcast"))
        sleep(1)
        say("gateway:", gateway.show(pressed))
        return "trip" not in gateway.since(pressed)
    say("quay's stop:", button.send("quay", "stop", how="broadcast", within=20))
    sleep(0.5)
    say("quay's resume:", operator.send("quay", "resume", how="broadcast"))
    say("gateway:", gateway.show(pressed), "| actor:", operator.where("rig/0"))
    return operator.where("rig/0")["stopped"]


main(test, needs_lab=True)
