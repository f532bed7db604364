#!/usr/bin/env python3
"""The first three nodes are replaced and retired, and a spare is added. Then a desk is appended, which falls on the retired
nodes. The spare starts with an empty directory, which any node may. The new shard never starts, and no node is ready.

restore     the shard starts. Later a node is added, and a backup from before the desk is restored as the manual says
--control   the spare keeps its directory, or none is added. NEW may name a ledger binary."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *

RESTORE = "restore" in sys.argv


def test():
    site = Site(os.environ.get("NEW") or ledger(), nodes=3)
    site.set_entries('[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\n')
    site.write("rules.toml", "# No rules.\n")
    site.up(0, 1, 2)

    def add(n):
        site.append_node(n)
        site.hup()
        site.up(n)

    def serves():
        out = site.send({"to": "desk/0", "kind": "add", "message": {"id": 1}, "within_ms": 8000})
        print("a message to the desk:", out[0])
        return out[0].get("outcome") == "delivered"

    for old in range(3):
        add(old + 3)
        site.must("replace", f"node-{old}", "--with", f"node-{old + 3}")
        site.stop(old)
        site.mark_retired(old)
        site.hup()
    add(6)
    nodes = list(site.procs)
    site.stop(*nodes)
    shutil.copytree(site.path("data"), site.path("backup"))
    site.write("cluster.toml", '\n[[actors]]\ntype = "desk"\ncount = 1\n', "a")
    site.show("check", "--shards")
    if RESTORE:
        site.up(*nodes)
        need(serves(), "the desk did not start")
        if not CONTROL:
            add(7)
        nodes = list(site.procs)
        site.stop(*nodes)
        shutil.rmtree(site.path("data"))
        shutil.copytree(site.path("backup"), site.path("data"))
    elif not CONTROL:
        shutil.rmtree(site.path("data/node-6"))
    site.start(*nodes)
    if serves():
        return False
    print("ready:", [n for n in nodes if site.is_ready(n, within=0.1)])
    site.show("status")
    for old in range(3):
        site.show("go-on-without", f"node-{old}", "--accept-loss", "--timeout", "3")
    return not serves()


main(test)
