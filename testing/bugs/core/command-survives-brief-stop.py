#!/usr/bin/env python3
"""An interlock closes and opens again while a turn that it permitted is still running. The turn's command, which is from
before the closing and had not left, is handed to the hoist. --control: the interlock opens only after the turn."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
import judge
from cluster import NODES, order
from scripted import CONTROL, counted, give_up, sent, show, turns

MS = 1e6


def brief_stop(c):
    c.start_client("gate-a")
    c.attach("gate-a", 0)
    time.sleep(0.5)
    tried = bad = 0
    for _ in range(10):
        since = time.monotonic_ns()
        move = order(["own"], "command", priority="control", within=2000)
        c.send(
            "probe-a",
            "planner",
            to=["crane/0"],
            kind="haul",
            priority="control",
            within=300,
            spend=60,
            then=[move],
        )
        time.sleep(0.02)
        c.send("probe-a", "button", to=["crane/0"], kind="halt", priority="safety", within=50)
        time.sleep(0.4 if CONTROL else 0.02)
        c.send("probe-a", "button", to=["crane/0"], kind="go", priority="safety", within=50)
        time.sleep(0.5)
        hauls, halts = ([t for t in turns(c, "crane/0", kind) if t.t0 > since] for kind in ("haul", "halt"))
        if not (hauls and halts and hauls[0].t0 < halts[0].t0 < hauls[0].t1):
            continue
        if halts[0].run not in {t.run for t in counted(c, "crane/0", "latch")}:
            continue
        old = {s.id for s in sent(c, "crane/0", since) if s.run == hauls[0].run}
        handed = [g for g in judge.load(c.dir)["signal"] if g.what == "command" and g.id in old]
        tried, bad = tried + 1, bad + bool(handed)
        for g in handed:
            print(
                f"a move from {(halts[0].t0 - hauls[0].t0) / MS:.0f} ms before the halt was handed over {(g.at - halts[0].t1) / MS:.0f} ms after it"
            )
    print(f"{bad} of {tried} moves outlived the closing")
    return bad if tried else give_up("no halt fell inside a turn")


show(brief_stop)
