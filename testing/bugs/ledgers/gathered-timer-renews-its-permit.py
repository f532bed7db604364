#!/usr/bin/env python3
"""A timer that an `atomic` rule has gathered counts as sent when its group formed, so `sent_within` lets a stale permit by.

The timer falls due, and waits 2 s for its partner. A lift needs it to have been sent at most 300 ms earlier.
--control: a message waits in the timer's place, and the lift is held.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = """[[synchronizer]]
name = "tandem"
scope = ["crane"]
atomic = [{ members = ["lock", "lock"], key = "key", within = "200ms" }]
requires = [{ message = "lift", after = "lock", sent_within = "300ms" }]
"""


def test():
    cluster = Cluster(CRANES, RULES)
    client = cluster.sender()
    if CONTROL:
        client.script("crane/0", dict(do="send", kind="lock", id="message", key="A", within=5000))
    else:
        client.script("crane/0", dict(do="timer", kind="lock", id="timer", key="A", after=10, slack=5000))
    time.sleep(2)
    client.must("crane/1", "lock", msg("partner", "A"), within=500)
    lift = client.send("crane/0", "lift", msg("lift"), within=100)
    print("the lift:", lift["outcome"], lift.get("detail", ""))
    show(cluster.turns("crane/0", "crane/1"))
    return lift["outcome"] == "delivered"


main(test)
