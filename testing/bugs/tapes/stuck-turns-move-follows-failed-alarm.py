#!/usr/bin/env python3
"""The "go safe" for a failed safety alarm does not supersede its actor's older move.

An ordinary turn is stuck for 1 s, and then sends `drive`. Meanwhile the actor's watchdog lapses and the alarm's handler
fails, so the gateway is told to go safe. With --control that handler sends `stop` instead, and the drive is superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

THEN = "send @motor/0 stop safety 200" if CONTROL else "fail"
WATCHDOG = f"""[[synchronizer]]
name = "watchdog"
scope = ["rig"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "300ms"
otherwise = {{ send = "urgent", with = {{ then = "{THEN}" }}, deadline = "100ms" }}
"""


def once():
    c = Cluster(lab(), rigs(1) + MOTORS, WATCHDOG)
    operator, gateway = Button(c), Gateway(c, "motor/0")
    sleep(0.3)
    began = now()
    operator.must("rig/0", "beat", None, "control")
    operator.post("rig/0", "plain", {"then": "spend 1000; drive 5000"}, "control", 5000)
    sleep(2)
    say("since the turn began:", gateway.show(began))
    words = gateway.since(began)
    c.close()
    return "drive" in words[1:]


main(lambda: sum(once() for _ in range(3)), needs_lab=True)
