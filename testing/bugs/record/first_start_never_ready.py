#!/usr/bin/env python3
"""On a network with 2 ms each way, a first start often leaves a node that is never ready: it says that a shard which it
leads, and which serves, has no data on the two other nodes. With --control there is no delay."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
import os
import shutil
import traceback

from cluster import NODES, Cluster
from scripted import CONTROL, give_up, sent


def is_stuck(c):
    c.wire(0 if CONTROL else 2000)
    c.start(*NODES)
    if c.healthy(20):
        return False
    status = c.command("status")[1]
    print("after 20 s:", status.split("\nZONE")[0], sep="\n")
    if "has no data" not in status:
        give_up("the cluster did not start, for another reason")
    c.start_client("probe-a")
    for actor in (f"{kind}/{n}" for kind in ("account", "crane") for n in range(6)):
        c.send("probe-a", "probe", to=[actor])
    time.sleep(1)
    print(
        "delivered, of one for each of 12 shards:",
        sum(s.reports[-1].outcome == "delivered" for s in sent(c, "probe")),
    )
    print("never said `is ready`:", *[n for n in NODES if "is ready" not in (c.dir / f"{n}.log").read_text()])
    return True


for attempt in range(1, 41):
    c = None
    try:
        with Cluster("first-start") as c:
            if is_stuck(c):
                print(f"BUG, in start {attempt}")
                sys.exit(1)
        os.close(c.device)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        c and shutil.rmtree(c.dir)
print(f"ok: {attempt} first starts")
