#!/usr/bin/env python3
"""A turn cancels a timer and sets it again, for 20 ms. If that turn is a member of a group:
  twice:  the timer runs twice, and both turns count.
  early:  the timer sets itself again for an hour, and that runs at once.
With --large the turn is in no group, and changes 100 KB. With --control it only sets the timer, and cancels nothing."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
from cluster import order
from scripted import CONTROL, counted, give_up, show

timer = lambda **fields: order(["own"], "timer", within=0, key=1, **fields)


def restarted_timer(c):
    actors, again = [f"account/{n}" for n in range(10)], [timer(release=3_600_000)] * ("early" in sys.argv)
    then = [order(["own"], "cancel", key=1)] * (not CONTROL) + [timer(release=20, then=again)]
    for n, actor in enumerate(actors):
        group, large = (
            {"to": [actor, f"account/{n + 20}"], "how": "atomic"},
            {"to": [actor], "kind": "large", "key": 100_000},
        )
        c.send(
            "probe-a",
            "planner",
            priority="control",
            within=3000,
            then=then,
            **large if "--large" in sys.argv else group,
        )
        time.sleep(0.2)
    time.sleep(1)
    wrong = 0
    for actor in actors:
        first, *rings = counted(c, actor) or give_up("a turn did not run")
        print(
            actor,
            *[f"timer {t.id:x} counts, {(t.t0 - first.t0) / 1e6:.2f} ms after the turn;" for t in rings],
        )
        wrong += len(rings) != 1
    print(f"{wrong} of {len(actors)} are wrong")
    return wrong


show(restarted_timer)
