#!/usr/bin/env python3
"""With `once`, a turn uses up the oldest permit, but its command lives as long as the newest. So a gateway that has paused
is handed two moves while only one confirmation is under 150 ms old. --shared: a rule across actors.
--control: each move runs before the next confirmation, at the same times otherwise."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
import judge
from cluster import NODES, order
from scripted import CONTROL, counted, give_up, sent, show, turns

MS = 1e6

GRANT, USE = ("grant", "use") if "--shared" in sys.argv else ("token", "ride")


def two_moves(c):
    c.start_client("gate-a")
    c.attach("gate-a", 0)
    time.sleep(0.5)
    tried = bad = 0
    for key in range(10):
        since = time.monotonic_ns()
        move = [order(["own"], "command", priority="control", within=2000)] * (
            USE == "ride"
        )  # `use` has its own.
        steps = (
            [(GRANT, 0), (USE, 90), (GRANT, 105), (USE, 120)]
            if CONTROL
            else [(GRANT, 0), (GRANT, 90), (USE, 105), (USE, 120)]
        )
        with c.frozen("gate-a"):
            for kind, at in steps:
                time.sleep(max(0, since + at * MS - time.monotonic_ns()) / 1e9)
                c.send(
                    "probe-a",
                    kind,
                    to=["crane/0"],
                    kind=kind,
                    key=key,
                    priority="control",
                    within=40,
                    then=move * (kind == USE),
                )
            time.sleep(0.07)
        time.sleep(0.4)
        grants = [t for t in counted(c, "crane/0") if t.kind == GRANT and t.t0 > since]
        handed = sorted(g.before for g in judge.load(c.dir)["signal"] if g.what == "command" and g.at > since)
        tried += len(grants) == 2 and bool(handed)
        if len(grants) == 2 and len(handed) == 2 and handed[0] - grants[0].t1 > 150 * MS:
            bad += 1
            print(
                "two moves were handed over when the confirmations were",
                *(f"{(handed[0] - g.t1) / MS:.0f}" for g in grants),
                "ms old",
            )
    print(f"{bad} of {tried}")
    return bad if tried else give_up("nothing was handed over")


show(two_moves)
