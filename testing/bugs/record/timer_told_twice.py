#!/usr/bin/env python3
"""A timer whose turn fails is reported to its actor again by each new leader, though the documents say once.
With --control the leader stays."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
from cluster import order
from scripted import CONTROL, counted, give_up, show, turns


def told_twice(c):
    c.send(
        "probe-a",
        "planner",
        to=["account/0"],
        then=[order(["account/0"], "timer", "doomed", release=10, within=0, fails=1)],
    )
    time.sleep(1)
    if not CONTROL:
        c.stop("node-0", signal=15)
        c.start("node-0")
    time.sleep(4)
    told = sum(t.kind == "timer_report" for t in counted(c, "account/0"))
    print(
        f"one timer failed {len(turns(c, 'account/0', 'doomed'))} times, and {told} reports of that count at its actor"
    )
    return told > 1 if told else give_up("it was not reported at all")


show(told_twice)
