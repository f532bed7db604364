#!/usr/bin/env python3
"""After a restore, a node that starts on a disk from the history that was given up sends no safety commands.

A gateway takes 30 stops after the backup, and dies before one more. The cluster is restored, a gateway dies
before a stop there too, and a new one is attached.
node-4 then starts once on its disk from before the restore, catches up and leads. Ten stops are delivered to
crane/4. Its gateway must be handed each one's command, or be told to go safe.
--control: node-4 starts on its own disk.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
import judge
from cluster import NODES, give_up, now
from scripted import CONTROL, STOP, sent, show

RULES = (
    '[[synchronizer]]\nname = "crane"\nscope = ["crane"]\ndeadline = [{ message = "beat", within = "9s" }]\n'
)


def stops(c, sender, count, gap):
    for _ in range(count):
        c.send("probe-a", sender, to=["crane/4"], **STOP)
        time.sleep(gap)


def attach(c, gateway):
    c.start_client(gateway)
    c.attach(gateway, 4)
    time.sleep(0.5)


def start(c):
    c.start(*NODES)
    c.healthy() or give_up("the cluster did not start")


def old_disk(c):
    c.stop(*NODES, signal=15)
    backup = {node: c.save(node) for node in NODES}
    start(c)
    attach(c, "gate-a")
    stops(c, "before", 30, 0.03)
    c.stop("gate-a")
    stops(c, "before", 1, 0.5)
    c.stop("probe-a")
    c.stop(*NODES, signal=15)
    given_up = c.save("node-4")

    for node in NODES:
        c.restore(node, backup[node])
    start(c)
    c.start_client("probe-a")
    attach(c, "gate-a")
    c.stop("gate-a")
    stops(c, "between", 1, 0.3)
    attach(c, "gate-b")
    c.stop("node-4", signal=15)
    CONTROL or c.restore("node-4", given_up)
    c.start("node-4")
    time.sleep(4)
    c.healthy()[4][0] == "node-4" or give_up("node-4 does not lead")

    since = now()
    stops(c, "after", 10, 0.3)
    time.sleep(2)
    outcomes = [s.reports[-1].outcome for s in sent(c, "after")]
    told = [g.what for g in judge.load(c.dir)["signal"] if g.at > since and g.what in ("command", "safe")]
    print(outcomes.count("delivered"), "stops were delivered; the gateway was told", told)
    "delivered" in outcomes or give_up("no stop was delivered")
    return len(told) < outcomes.count("delivered")


show(old_disk, rules=RULES)
