#!/usr/bin/env python3
"""A pair is restored and delivers a message. After a power cut node-1 has a disk from before the restore, so the shard waits for
a choice between two histories. The operator stops node-1, and then runs `go-on-without node-1 --accept-loss`.

--control leaves node-1 running. NEW may name a ledger binary."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *


def test():
    site = Site(os.environ.get("NEW") or ledger(), nodes=3)
    site.set_entries('[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\n')
    site.write("rules.toml", "# No rules.\n")
    site.append_node(3)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def add(id):
        out = site.send({"to": "cell/0", "kind": "add", "message": {"id": id}, "within_ms": 5000})
        need(out[0].get("outcome") == "delivered", out)

    for tag, out, id in ("backup", 0, 1), ("later", 2, 2):
        site.up(0, 1, 2, 3)
        need(site.is_healthy(), "not healthy")
        site.kill(out)
        time.sleep(3)
        add(id)
        site.stop(*site.procs)
        copy("data", tag)
    copy("backup", "data")
    site.up(1, 2, 3)
    add(3)
    site.kill(*site.procs)
    copy("later/node-1", "data/node-1")
    site.start(0, 1, 2, 3)
    time.sleep(3)
    need("history is in doubt" in site.show("status").stdout, "it does not wait")
    if not CONTROL:
        site.stop(1)
        time.sleep(3)
        site.show("status")
    site.show("go-on-without", "node-1", "--accept-loss", "--timeout", "8")
    now = site.dump("cell/0")
    print("delivered: [1, 3], now:", now)
    return not isinstance(now, dict) or now["ids"] != [1, 3]


main(test)
