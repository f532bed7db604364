#!/usr/bin/env python3
"""A planning shard on node-0 to node-2 is backed up, moves to node-3 to node-5, and is restored. It grows to 60 MB, and a
message is delivered. After a power cut node-3 to node-5, which hold no seat, have their disks from before the restore.
The three members' disks are intact. While they read the shard, they answer the roll call as if they had no log.

asleep: three nodes, and one old disk. node-0 is out at the backup and misses the restore. node-2 is out later. After the
power cut node-1 has its later disk, and node-2 boots last.

--control keeps the shard under 4 MiB, so that it is read before its node answers. NEW may name a ledger binary."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *

ASLEEP, DESKS = "asleep" in sys.argv, int(os.environ.get("DESKS", 20))
MEMBERS, SPARES = (0, 1, 2), () if ASLEEP else (3, 4, 5)
WRONG, FIRST, LAST = ((1,), (0, 1), (2,)) if ASLEEP else (SPARES, SPARES, MEMBERS)


def test():
    site = Site(os.environ.get("NEW") or ledger(), nodes=3)
    site.set_entries(f'[[actors]]\ntype = "desk"\ncount = {DESKS + 1}\nnode = "node-0"\n')
    site.write("rules.toml", "# No rules.\n")
    for n in SPARES:
        site.append_node(n)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def deliver(to, kind, **message):
        out = site.send({"to": to, "kind": kind, "message": message, "within_ms": 5000})
        need(out[0].get("outcome") == "delivered", out)

    def vote_out(n):
        if ASLEEP:
            need(site.is_healthy(), "not healthy")
            site.kill(n)
            time.sleep(3)

    def ids():
        out = site.dump("desk/0", timeout=10)
        return out["ids"] if isinstance(out, dict) else None

    site.up(*MEMBERS, *SPARES)
    deliver("desk/0", "add", id=1)
    vote_out(0)
    site.stop(*site.procs)
    copy("data", "backup")
    site.up(*MEMBERS, *SPARES)
    for old, new in zip(MEMBERS, SPARES):
        site.must("replace", f"node-{old}", "--with", f"node-{new}")
    vote_out(2)
    deliver("desk/0", "add", id=2)
    site.stop(*site.procs)
    copy("data", "later")

    copy("backup", "data")
    site.up(*((1, 2) if ASLEEP else MEMBERS + SPARES))
    for desk in range(1, DESKS + 1):
        deliver(f"desk/{desk}", "fill", count=100 if CONTROL else 320_000)
    deliver("desk/0", "add", id=3)
    time.sleep(3)
    need(ids() == [1, 3], "not restored")
    site.kill(*site.procs)

    for n in WRONG:
        copy(f"later/node-{n}", f"data/node-{n}")
    for _ in range(6):  # It is a race, and a shard that waits overwrites nothing.
        site.kill(*site.procs)
        site.start(*FIRST)
        time.sleep(1)
        site.start(*LAST)
        if site.is_ready(*site.procs, within=3):
            break
    time.sleep(2)
    site.show("status")
    now = ids()
    print("delivered: [1, 3], now:", now)
    if now is None:
        for n in WRONG:
            site.cli("go-on-without", f"node-{n}", "--accept-loss", "--timeout", "2")
        print("once the wrong disks are named:", now := ids())
    return now not in (None, [1, 3])


main(test)
