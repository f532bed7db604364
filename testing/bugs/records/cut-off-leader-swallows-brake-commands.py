#!/usr/bin/env python3
"""A leader that was cut off while a gateway restarted later sends that gateway no safety commands.

crane/4's gateway crashes, and a stop finds it dead. Its leader is then cut off from its followers for 0.4 s, with a
button and the new gateway on its side, and the button is pressed. When all is healthy again, ten stops are delivered.
The gateway must be handed each one's command, or be told to go safe.
--control: the button is not pressed during the cut.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
import judge
from cluster import NODES, between, give_up, now
from scripted import CONTROL, STOP, sent, show

RULES = (
    '[[synchronizer]]\nname = "crane"\nscope = ["crane"]\ndeadline = [{ message = "beat", within = "9s" }]\n'
)
SIDE = ["node-4", "probe-a", "gate-b"]


def stops(c, sender, count, gap):
    for _ in range(count):
        c.send("probe-a", sender, to=["crane/4"], **STOP)
        time.sleep(gap)


def cut_off(c):
    c.start_client("gate-a")
    c.start_client("gate-b")
    c.attach("gate-a", 4)
    time.sleep(0.5)
    c.stop("gate-a")
    stops(c, "before", 1, 0.5)
    c.healthy()[4][0] == "node-4" or give_up("node-4 does not lead")
    with c.cut(between(SIDE, [node for node in NODES if node not in SIDE])):
        stops(c, "during", 0 if CONTROL else 10, 0.0005)
        c.attach("gate-b", 4)
        time.sleep(0.3)
    time.sleep(5)
    c.healthy()[4][0] == "node-4" or give_up("node-4 does not lead again")

    since = now()
    stops(c, "after", 10, 0.3)
    time.sleep(2)
    outcomes = [s.reports[-1].outcome for s in sent(c, "after")]
    signals = judge.load(c.dir)["signal"]
    told = [g.what for g in signals if g.at > since and g.what in ("command", "safe")]
    print(outcomes.count("delivered"), "stops were delivered; the gateway was told", told)
    is_attached = any(
        g.what == "safe" and g.at < since and g.process == c.running["gate-b"].number for g in signals
    )
    "delivered" in outcomes and is_attached or give_up("no stop was delivered, or no gateway attached")
    return len(told) < outcomes.count("delivered")


show(cut_off, rules=RULES)
