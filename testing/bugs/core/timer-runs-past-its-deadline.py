#!/usr/bin/env python3
"""A timer with a deadline runs after that deadline, counts, and is not reported.
With no fault: a wait of 30 s and a deadline of 15 ms (--control: a wait of 1 s).
--power-cut: a wait of 1 s, a deadline of 50 ms and 5 s without power (--control: the hosts do not reboot)."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
import judge
from cluster import NODES, order
from scripted import CONTROL, counted, give_up, sent, show, turns

MS = 1e6

CUT = "--power-cut" in sys.argv
WAIT, DEADLINE = (1000, 50) if CUT else (1000 if CONTROL else 30_000, 15)


def late_timer(c):
    actors = [f"account/{n}" for n in range(6)]
    for actor in actors:
        c.send(
            "probe-a",
            "planner",
            to=[actor],
            then=[order(["own"], "timer", release=WAIT, within=DEADLINE, key=1)],
        )
    time.sleep(0.3)
    if CUT:
        c.stop(*NODES)
        CONTROL or c.reboot(*NODES)
        time.sleep(5)
        c.start(*NODES)
        c.healthy() or give_up("the cluster did not come back")
    time.sleep(WAIT / 1000 + 1.5)
    bad = 0
    for actor in actors:
        chain = counted(c, actor)
        timers = [s for s in sent(c, actor) if s.run in {t.run for t in chain}] or give_up("no timer was set")
        late = [(t.t0 - timers[0].hi) / MS - WAIT for t in chain if t.id == timers[0].id]
        told = sum(t.kind == "timer_report" for t in chain)
        print(
            f"{actor}: deadline {DEADLINE} ms; ran",
            [f"{ms:.1f} ms after it was due" for ms in late],
            f"{told} reports",
        )
        bad += any(ms > DEADLINE for ms in late)
    return bad


show(late_timer, before=lambda c: c.reboot(*NODES))
