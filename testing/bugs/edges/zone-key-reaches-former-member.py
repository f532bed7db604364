#!/usr/bin/env python3
"""A key for the changing set `north` drives a carrier that crossed to `south` seconds ago, by giving `backdate_ms`.

--control sends the same message with no backdate, which is `forbidden`.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "brakes"))
from rig import *


def test():
    sets = "".join(
        f'[[set]]\nname = "{name}"\nmembers = ["{first}"]\nmay_join = ["rig"]\n'
        for name, first in (("north", "rig/0"), ("south", "rig/1"))
    )
    c = Cluster(lab(), rigs(2) + MOTORS + sets, TRIP)
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    north = Button(c, key=c.key("north-planner", "--priority", "control", "--target", "north"))
    north.must("rig/0", "drive", None, "control")
    operator.must("rig/0", "plain", {"then": "join south; leave north"}, "control")
    wait_for("join", lambda: any("joined" in note for note in operator.where("rig/0")["notes"]))
    sleep(5)
    need(
        north.send("rig/0", "beat", None, "control")[0].get("reason") == "forbidden",
        "the carrier has not left",
    )
    t, back = now(), 0 if CONTROL else 60_000
    said = north.send("rig/0", "drive", None, "control", within=back + 200, backdate_ms=back)
    sleep(0.3)
    say("north's key:", said, "| the gateway:", gateway.show(t))
    return "drive" in gateway.since(t)


main(test, needs_lab=True)
