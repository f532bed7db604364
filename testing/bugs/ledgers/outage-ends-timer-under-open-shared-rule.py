#!/usr/bin/env python3
"""An outage ends a timer in the name of a shared interlock that has never been closed.

Two of three nodes are killed for 2 s, in which the timer falls due. The third keeps the rule, and is sent some other message.
--control: it is sent nothing during the outage, and the timers run.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{ message = "drive", after = "enter", until = "leave", shared = true, kept_by = ["crane/0"] }]
"""


def test():
    cluster = Cluster(CRANES, RULES)
    client = cluster.sender()
    for crane in ("crane/1", "crane/2"):
        client.script(crane, dict(do="timer", kind="drive", after=500))
    cluster.stop(1, signal.SIGKILL)
    cluster.stop(2, signal.SIGKILL)
    time.sleep(1)
    CONTROL or client.start("crane/0", "run", within=100)
    time.sleep(1)
    cluster.start(1)
    cluster.start(2)
    time.sleep(4)
    turns = cluster.turns("crane/1", "crane/2")
    show(turns)
    return any(turn["kind"] == "outcome" and "after enter" in turn["note"]["outcome"] for turn in turns)


main(test)
