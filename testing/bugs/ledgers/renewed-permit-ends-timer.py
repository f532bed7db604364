#!/usr/bin/env python3
"""With no fault, a timer is missed for want of a permit, though its actor had a fresh permit at every moment.

A safety message grants a permit for 2 s, every 50 ms. The `drive` timer falls due during a turn of 50 ms.
--control: the permit is granted once and not renewed, and the timer runs.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = """[[synchronizer]]
name = "permission"
scope = ["crane"]
requires = [{ message = "drive", after = "grant", within = "2s" }]
"""


def test():
    cluster = Cluster(CRANES, RULES)
    client, warden = cluster.sender(), cluster.sender()
    for n in range(10):
        warden.must("crane/0", "grant", priority="safety", within=200)
        timer = dict(do="timer", kind="drive", id=f"timer-{n}", after=10)
        line = client.start("crane/0", "slow", msg(script=[timer, dict(do="sleep", ms=50)]))
        for _ in range(0 if CONTROL else 3):
            time.sleep(0.05)
            warden.start("crane/0", "grant", priority="safety", within=200)
        assert client.wait(line)["outcome"] == "delivered"
        time.sleep(0.2)
    turns = cluster.turns("crane/0")
    missed = [turn for turn in turns if turn["kind"] == "outcome" and "Constraint" in turn["note"]["outcome"]]
    print(f"{len(missed)} of 10 timers were missed; {sum(turn['kind'] == 'drive' for turn in turns)} ran")
    show(turns[:8])
    return missed


main(test)
