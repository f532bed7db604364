#!/usr/bin/env python3
"""A timer that a rule held past its slack runs seconds later, if that fell in an outage.

Each crane's `drive` timer falls due while an interlock is closed, with 50 ms of slack. A `leave` timer opens the interlock
a second later. All nodes are stopped over both. --separation: a `separation` holds it instead, until the outage ends.
--control: no node is stopped, and each `drive` is missed.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = [f"crane/{n}" for n in range(300)]
ENTRIES = f'[[actors]]\ntype = "crane"\ncount = {len(CRANES)}\nequipment = true\n'
RULES = '[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n' + (
    'separation = [{ message = "drive", after = "enter", at_least = "3s" }]\n'
    if "--separation" in sys.argv
    else 'interlock = [{ message = "drive", after = "enter", until = "leave" }]\n'
)


def test():
    cluster = Cluster(ENTRIES, RULES)
    client, lines = cluster.sender(), []
    for n, crane in enumerate(CRANES):
        timers = [("drive", 2000), ("leave", 3000)]
        script = [dict(do="timer", kind=kind, after=after, slack=50, n=n) for kind, after in timers]
        lines.append(client.start(crane, "enter", msg(script=script), within=900))
    assert all(client.wait(line)["outcome"] == "delivered" for line in lines)
    CONTROL or cluster.down()
    time.sleep(4)
    CONTROL or cluster.up()
    time.sleep(1)
    drove = [turn["actor"] for turn in cluster.turns(*CRANES) if turn["kind"] == "drive"]
    print(f"{len(drove)} of {len(CRANES)} cranes drove")
    show(cluster.turns((drove or CRANES)[0]))
    return drove


main(test)
