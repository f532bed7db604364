#!/usr/bin/env python3
"""On an endpoint that two actors command, a safety command from a turn that began before a stop is handed over after it.

No fault. An ordinary turn of rig/0 begins, works for 300 ms and sends `drive` as `safety`. 100 ms into it, rig/1 sends
`stop`, which is handed over at once. With --control the drive is `control`, and is superseded. With --own the stop is
rig/0's own, and the drive becomes "go safe".
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *


def test():
    c = Cluster(rigs(2) + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n')
    gateway, planner, operator, moved = Gateway(c, "gate"), Button(c), Button(c), 0
    for _ in range(3):
        began, priority = now(), "control" if CONTROL else "safety"
        planner.post(
            "rig/0", "slow", {"then": f"spend 300; send @gate drive {priority} 1000"}, "control", 3000
        )
        sleep(0.1)
        stopper = "rig/0" if "--own" in sys.argv else "rig/1"
        operator.must(stopper, "urgent", {"then": "send @gate stop safety 200"})
        sleep(1.5)
        say("gateway:", gateway.show(began))
        moved += gateway.since(began) == ["stop", "drive"]
    return moved


main(test)
