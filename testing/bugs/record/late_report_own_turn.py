#!/usr/bin/env python3
"""An actor hears of a 20 ms send long after deadline + 50 ms, and `Report::held` does not account for the wait.
  large: the sending turn also changes 2 MB, as its handler declares. The network has 2 ms each way and loses nothing.
  long:  the sending turn works for 200 ms, of a budget of 300.
With --control the turn is small and short."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
from cluster import order
from scripted import CONTROL, give_up, sent, show

TURN = (
    {"kind": "plan", "key": 0 if CONTROL else 200}
    if "long" in sys.argv
    else {"kind": "large", "key": 16 if CONTROL else 2_000_000}
)


def own_turn(c):
    c.wire(2000 * (TURN["kind"] == "large"))
    time.sleep(2)
    for _ in range(12):
        c.send(
            "probe-a",
            "planner",
            to=["account/0"],
            within=3000,
            then=[order(["account/4"], priority="control", within=20)],
            **TURN,
        )
        time.sleep(0.6)
    firsts = [(s, s.reports[0]) for s in sent(c, "account/0") if s.reports]
    after = [(r.at - r.held - s.hi) / 1e6 - s.within for s, r in firsts]
    print("ms after the deadline, less `held`:", *[f"{ms:.0f}" for ms in after])
    print(
        "`held`, in ms:", *[f"{r.held / 1e6:.0f}" for _, r in firsts], {(r.outcome, r.why) for _, r in firsts}
    )
    return sum(ms > 50.04 for ms in after) >= 3 if firsts else give_up("nothing was sent")


show(own_turn)
