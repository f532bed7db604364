#!/usr/bin/env python3
"""A command with a release time is missed at an idle gateway, with no fault, if no tick falls in its window.

`tick = "100ms"`, a release of 200 ms and a deadline of 250 ms. --control leaves the tick at its default.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "brakes"))
import random

from rig import *


def test():
    c = Cluster(lab(), rigs(1) + MOTORS, TRIP, head="" if CONTROL else '[settings]\ntick = "100ms"')
    gateway, button = Gateway(c, "motor/0"), Button(c)
    release, window = 200, 50
    t = now()
    for _ in range(30):
        # A safety turn starts at once, so its commands do not keep step with the ticks.
        button.must("rig/0", "urgent", {"then": f"send @motor/0 drive control {release + window} {release}"})
        sleep((release + window) / 1000 + 0.02 + random.random() * 0.1)
    sleep(0.5)
    handed = gateway.since(t).count("drive")
    say(handed, "of 30 were handed over; the actor was told", set(button.where("rig/0")["notes"]))
    return handed < 27


main(test, needs_lab=True)
