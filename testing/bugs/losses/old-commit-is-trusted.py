#!/usr/bin/env python3
"""After a restore node-0 dies, and the other two deliver a stop. node-0 comes back with its own copy from before the restore. That
copy's terms are lower than the leader's, and its log is shorter. It had logged 400 KB, so it has written down its commit. With
`snapshot` the copy has more entries than the leader's log, and node-0 dies once the stop has been trimmed from that, so only a
snapshot could bring it. --control logs only small messages before the copy."""

import sys

sys.dont_write_bytecode = True
from common import *


def first_history(site):
    site.log(40 if "snapshot" in MODES else 4)
    site.log(4, 1 if CONTROL else 100_000)


def has_bug():
    site = TwoHistories(first_history)
    if "snapshot" not in MODES:
        site.kill(0)
    need(site.safety("cell/0") == "delivered", "no stop")
    before = site.latch("cell/0")
    if "snapshot" in MODES:
        time.sleep(2)
        site.kill(0)
    else:
        site.log(40)
    site.give_later_copy()
    serves(site, 10)
    for _ in range(150 if "snapshot" in MODES else 0):  # Until the leader's log is the longer.
        site.send(
            {"to": "cell/0", "kind": "locked", "message": {"key": "x"}, "release_ms": 30, "within_ms": 2000}
        )
    time.sleep(4)  # The shard goes home.
    site.show("inspect", "cell/0")
    site.show("status")
    print(
        "node-0 runs:", site.alive(0), " latch after the stop:", before, " latch now:", site.latch("cell/0")
    )
    return site.latch("cell/0") != before


ledger()
main(has_bug)
