#!/usr/bin/env python3
"""A planning shard holds 60 MB. node-2 dies and is voted out, with all of it on its disk. Then node-0 loses its disk, and node-1 its
segments.
`go-on-without` first waits for the member that is out, as the manual says, so the operator starts that. It answers while it
still reads the shard, as if it had no log. The shard goes on from the damaged log, and the best is replaced.

--control keeps the shard under 4 MiB, so that it is read before its node answers. NEW may name a ledger binary."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *

DESKS = 20


def test():
    site = Site(os.environ.get("NEW") or ledger(), nodes=3)
    site.set_entries(f'[[actors]]\ntype = "desk"\ncount = {DESKS + 1}\nnode = "node-0"\n')
    site.write("rules.toml", "# No rules.\n")

    def deliver(to, kind, **message):
        out = site.send({"to": to, "kind": kind, "message": message, "within_ms": 5000})
        need(out[0].get("outcome") == "delivered", out)

    site.up(0, 1, 2)
    for desk in range(1, DESKS + 1):
        deliver(f"desk/{desk}", "fill", count=100 if CONTROL else 320_000)
    deliver("desk/0", "add", id=1)
    time.sleep(2)
    need(site.is_healthy(), "not healthy")
    site.kill(2)
    time.sleep(3)
    site.kill(0, 1)
    shutil.rmtree(site.path("data/node-0"))
    for name in os.listdir(site.path("data/node-1/planning")):
        if name.startswith("segment-"):
            os.remove(site.path(f"data/node-1/planning/{name}"))
    site.start(0, 1)
    time.sleep(3)
    site.show("status")
    order = site.spawn("go-on-without", "node-0", "--accept-loss", "--timeout", "15")
    time.sleep(3)
    site.show("status")
    site.start(2)
    order.wait()
    print("go-on-without:", order.returncode, order.lines[-1][1])
    need(site.is_healthy(), "not healthy")
    now = site.dump("desk/0")["ids"]
    print("delivered: [1], now:", now)
    return now != [1]


main(test)
