#!/usr/bin/env python3
"""With `tick = "100ms"`, a crane whose gateway has died hears late that its stop command is unconfirmed.
With --control the tick is the default."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
import random

from scripted import CONTROL, STOP, give_up, sent, show


def long_tick(c):
    c.start_client("gate-a")
    c.attach("gate-a", 1)
    time.sleep(1)
    c.stop("gate-a")
    for _ in range(30):
        c.send("probe-a", "button", to=["crane/1"], **STOP)
        time.sleep(random.uniform(0.2, 0.3))
    after = sorted(
        (s.reports[0].at - s.reports[0].held - s.hi) / 1e6 - s.within for s in sent(c, "crane/1") if s.reports
    )
    print("first report, in ms after the deadline:", *[f"{ms:.0f}" for ms in after])
    return sum(ms > 50.04 for ms in after) >= 3 if after else give_up("nothing was reported")


show(long_tick, settings=[] if CONTROL else ['tick = "100ms"'])
