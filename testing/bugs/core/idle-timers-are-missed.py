#!/usr/bin/env python3
"""On an idle cluster, timers with a deadline of 10 ms and 1 ms of declared work are missed, since they wait for a tick.
--control: a tighter deadline, of 9 ms."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
from cluster import order
from scripted import CONTROL, counted, give_up, show

COUNT = 200


def idle_timers(c):
    for key in range(COUNT):
        timer = order(
            ["own"], "timer", "swell", release=200, within=9 if CONTROL else 10, key=key, spend=1
        )  # Its budget is 1.5 ms.
        c.send(
            "probe-a",
            "planner",
            to=["account/0"],
            priority="control",
            within=20,
            then=[{**timer, "release": 200 + key % 10}],
        )
        time.sleep(0.033)
    time.sleep(1)
    kinds = [t.kind for t in counted(c, "account/0")]
    ran, missed = kinds.count("swell"), kinds.count("timer_report")
    print(f"{ran} timers ran, and {missed} were missed")
    return missed > COUNT // 40 if ran + missed > COUNT // 2 else give_up("too few timers were set")


show(idle_timers)
