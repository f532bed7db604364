#!/usr/bin/env python3
"""A safety timer's turn cancels its own key, but an ordinary turn that began before it sets that timer all the same.

--control: a safety message of the same kind cancels it at the same moment, and it never runs.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *


def test():
    cluster = Cluster('[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n')
    client, button = cluster.sender(), cluster.sender()
    cancel = [dict(do="cancel", kind="halt")]
    if not CONTROL:
        client.script("crane/0", dict(do="timer", kind="halt", id="cancels", after=300, script=cancel))
    script = [dict(do="timer", kind="halt", id="cancelled", after=1000), dict(do="sleep", ms=600)]
    line = client.start("crane/0", "slow", msg(script=script), within=2000)
    if CONTROL:
        time.sleep(0.3)
        button.must("crane/0", "halt", msg("cancels", script=cancel), priority="safety", within=200)
    assert client.wait(line)["outcome"] == "delivered"
    time.sleep(1.5)
    turns = cluster.turns("crane/0")
    show(turns)
    return any(turn["id"] == "cancelled" for turn in turns)


main(test)
