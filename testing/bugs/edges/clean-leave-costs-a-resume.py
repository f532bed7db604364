#!/usr/bin/env python3
"""A gateway disconnects with no trip open, during a short fade. Its successor stops the machine, as after a crash.

The gateway is `watch --count 1`, which ends by itself. Only what it sends is lost, until 200 ms after
its last command. --control has no fade.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "brakes"))
from rig import *


def test():
    c, wrong = Cluster(lab(), rigs(6) + MOTORS, TRIP), 0
    button = Button(c)
    for n in range(6):
        first = Gateway(c, f"motor/{n}", "--count", "1")
        sleep(0.3)
        if not CONTROL:
            c.cut("udp sport {" + ",".join(map(str, udp_ports(first.proc.pid))) + "}")
        button.must(f"rig/{n}", "drive", None, "control")
        wait_for("the command", lambda first=first: "drive" in first.since(0))
        sleep(0.2)
        c.heal()
        need(first.proc.wait(5) == 0, "watch failed")
        sleep(0.5)
        _second = Gateway(c, f"motor/{n}")
        sleep(0.6)
        wrong += bool(button.where(f"rig/{n}")["stopped"])
    say(wrong, "of 6 machines were stopped")
    return wrong


main(test, needs_lab=True)
