#!/usr/bin/env python3
"""After a power cut from which only a pair returns, an actor's report comes seconds after its bound: late by the outage.

node-2 has been dead for a while. The other two hosts reboot, and serve well before the deadline of a waiting message, whose
sender is an actor of the same shard, or of another on the same nodes.
--control: node-2 reboots and returns with them.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

ENTRIES = '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\n[[actors]]\ntype = "planner"\ncount = 1\n'
WITHIN = 15_000


def test():
    cluster = Cluster(ENTRIES)
    client = cluster.sender()
    cluster.stop(2, signal.SIGKILL)
    time.sleep(3.5)
    began = time.monotonic()
    for actor in ("planner/0", "crane/0"):
        client.script(actor, dict(do="send", kind="lift", to="crane/0", within=WITHIN, release=WITHIN - 1000))
    time.sleep(0.5)
    cluster.down(signal.SIGKILL)
    cluster.reboot()
    time.sleep(5)
    for n in range(2 + CONTROL):
        cluster.start(n)
    for actor in ("planner/0", "crane/0"):
        cluster.sender().where(actor)
    print(f"both shards serve again after {time.monotonic() - began:.1f} s")
    assert time.monotonic() < began + 12
    time.sleep(began + 24 - time.monotonic())
    is_late = False
    for actor in ("planner/0", "crane/0"):
        sent, *reports = [it for it in cluster.turns(actor) if it["kind"] in ("run", "outcome")]
        after = (reports[0]["t0"] - sent["t0"]) / 1e6
        print(
            f"{actor} heard {reports[0]['note']['outcome']} after {after:.0f} ms, of a deadline of {WITHIN}"
        )
        is_late |= after > WITHIN + 1000
    return is_late


main(test)
