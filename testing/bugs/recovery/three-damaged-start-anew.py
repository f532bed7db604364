#!/usr/bin/env python3
"""In a zone of three, one shard's checkpoint is damaged on all three nodes. Each node still knows that the shard has run.
With `missing`, each node lacks its `equipment/` instead, as after a restore that left it out or with a volume not mounted.
--control gives the zone a fourth node, which holds no replica of that shard."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    nodes = range(4 if CONTROL else 3)
    site = Site(nodes=len(nodes)).up(*nodes)
    need(site.safety("crane/0") == "delivered", "no stop")
    shard, before = site.inspect("crane/0")["shard"], site.latch("crane/0")
    time.sleep(2.5)
    site.stop(*nodes)
    holders = [n for n in nodes if (site.data(n) / f"equipment/shard-{shard}.checkpoint").exists()]
    need(len(holders) == 3, holders)
    for n in holders:
        if "missing" in sys.argv:
            shutil.rmtree(site.data(n) / "equipment")
        else:
            file = site.data(n) / f"equipment/shard-{shard}.checkpoint"
            file.write_bytes(file.read_bytes()[:-1] + bytes([file.read_bytes()[-1] ^ 1]))
    site.start(*nodes)
    is_ready = site.ready(*nodes, within=8)
    site.show("status")
    print("warnings:", site.warnings(0)[:2])
    if not is_ready:
        return False
    print("latch after the stop:", before, " latch now:", site.latch("crane/0"))
    lift = [
        {"to": "crane/0", "kind": kind, "message": {"container": "X"}, "within_ms": 500}
        for kind in ("locked", "lift")
    ]
    print("a lift, with no resume:", word(site.send(*lift)[1]))
    return site.latch("crane/0") != before


main(has_bug)
