#!/usr/bin/env python3
"""After a takeover, an older timer opens an interlock that a later timer has closed.

A `leave` timer falls due and waits, within its slack, for a `not_before`. A second later an `enter` timer closes the
interlock. The leader is restarted before the wait is over. `leave` must be `Missed(Superseded)`, and `drive` held.
--permit: the older timer is a `lock`, and the later one the `unlock` that revokes it.
--control: no node is restarted.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

OPENS, CLOSES = ("lock", "unlock") if "--permit" in sys.argv else ("leave", "enter")
ENTRIES = '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nnode = "node-0"\n'
RULES = f"""[[synchronizer]]
name = "gate"
scope = ["crane"]
window = [{{ message = "{OPENS}", not_before = "5s" }}]

[[synchronizer]]
name = "lane"
scope = ["crane"]
""" + (
    'requires = [{ message = "drive", after = "lock", revoked_by = "unlock" }]\n'
    if "--permit" in sys.argv
    else 'interlock = [{ message = "drive", after = "enter", until = "leave" }]\n'
)


def test():
    cluster = Cluster(ENTRIES, RULES)
    client = cluster.sender()
    client.script(
        "crane/0",
        dict(do="timer", kind=OPENS, after=200, slack=60_000),
        dict(do="timer", kind=CLOSES, after=1200),
    )
    time.sleep(2)
    if not CONTROL:
        cluster.stop(0)
        cluster.start(0)
        cluster.ready(0)
    time.sleep(4)
    outcome = client.send("crane/0", "drive", within=300)["outcome"]
    show(cluster.turns("crane/0"))
    print("drive:", outcome)
    return outcome == "delivered"


main(test)
