#!/usr/bin/env python3
"""After a restore node-0 dies, and comes back with its own copy from before the restore. Only cell/0's shard differs in it. That actor
gets some messages. Whatever becomes of that replica, the node must go on with desk/0's shard, and be able to start again.
--control leaves cell/0 alone before the copy."""

import sys

sys.dont_write_bytecode = True
from common import *


def first_history(site):
    if not CONTROL:
        site.log(12)
        site.log(4, 100_000)


def has_bug():
    site = TwoHistories(first_history)
    adds = lambda ids: site.send(
        *({"to": "cell/0", "kind": "add", "message": {"id": 1 << 40 | it}, "within_ms": 3000} for it in ids)
    )
    site.kill(0)
    adds(range(200))
    for it in range(40):
        adds([1000 + it])
    site.give_later_copy()
    for it in range(30):
        adds([2000 + it])
        time.sleep(0.1)
    if site.alive(0):
        return False
    print(
        "node-0 has ended with",
        site.procs[0].returncode,
        *site.read("log-0").split("panicked at")[-1].splitlines()[:2],
    )
    for _ in range(3):
        site.write("log-0", "")
        site.start(0)
        site.ready(0, within=10)
        time.sleep(2)
        print(
            "started again, it",
            "runs" if site.alive(0) else "ends: " + " ".join(site.read("log-0").split())[-200:],
        )
        if site.alive(0):
            break
    site.show("status")
    return True


ledger()
main(has_bug)
