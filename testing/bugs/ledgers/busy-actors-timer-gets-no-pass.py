#!/usr/bin/env python3
"""With no fault, a timer under an open shared rule is missed if its actor is busy when it falls due.

It falls due during a turn of 400 ms, and is given no time to get its pass afterwards.
--atomic: it is a member of an `atomic` rule, and its partner is waiting. --control: the turn takes 100 ms, and it runs.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = '[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n' + (
    'atomic = [{ members = ["drive", "drive"], within = "200ms" }]\n'
    if "--atomic" in sys.argv
    else 'interlock = [{ message = "drive", after = "enter", until = "leave", shared = true }]\n'
)


def test():
    cluster = Cluster(CRANES, RULES)
    client = cluster.sender()
    for n in range(5):
        client.script("crane/0", dict(do="timer", kind="drive", id=f"timer-{n}", after=100))
        partner = client.start("crane/1", "drive", msg("partner"), within=1000)
        client.script("crane/0", dict(do="sleep", ms=100 if CONTROL else 400), kind="slow", within=2000)
        client.wait(partner)
        time.sleep(0.3)
    turns = cluster.turns("crane/0")
    missed = [turn for turn in turns if turn["kind"] == "outcome" and "Constraint" in turn["note"]["outcome"]]
    print(f"{len(missed)} of 5 timers were missed; {sum(turn['kind'] == 'drive' for turn in turns)} ran")
    show(turns[:4])
    return missed


main(test)
