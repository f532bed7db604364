#!/usr/bin/env python3
"""An accepted message with an hour left is dropped as `time_lost` by a power cut of its three nodes, though its sender
ran on, because an unrelated group of another sender in the same client was undecided. With --control there is no group."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
from cluster import NODES
from scripted import CONTROL, give_up, sent, show


def power_cut(c):
    c.send("probe-a", "booking", to=["account/0"], within=3_600_000, release=6000)
    time.sleep(0.5)
    if not CONTROL:  # Each member works for 280 ms, so the first has voted by the time of the cut.
        c.send(
            "probe-a",
            "planner",
            to=["account/6", "account/3"],
            how="ordered",
            kind="plan",
            key=280,
            within=5000,
        )
    time.sleep(0.5)
    c.stop(*NODES[:3])
    c.reboot(*NODES[:3])
    c.start(*NODES[:3])
    time.sleep(12)
    words = [(r.outcome, r.why) for r in sent(c, "booking")[0].reports]
    print("the sender was told:", *words)
    return (
        words[-1][0] != "delivered" if words[:1] == [("accepted", None)] else give_up("it was not accepted")
    )


show(power_cut)
