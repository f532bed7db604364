#!/usr/bin/env python3
"""After an outage, an alarm that resumes runs after an alarm that stops, though its demand lapsed 500 ms sooner.

The interlock is left open, and a `drive` is delivered. No trip is declared.
--control: no node is stopped.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = [f"crane/{n}" for n in range(30)]
ENTRIES = f'[[actors]]\ntype = "crane"\ncount = {len(CRANES)}\nequipment = true\n'
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{ message = "drive", after = "stop", until = "resume" }]

[[synchronizer.demand]]
name = "clear"
after = "beat"
expect = "park"
within = "2s"
otherwise = { send = "resume", with = {}, deadline = "100ms" }

[[synchronizer.demand]]
name = "watchdog"
after = "beat"
expect = "beat"
within = "2500ms"
otherwise = { send = "stop", with = {}, deadline = "100ms" }
"""


def test():
    cluster = Cluster(ENTRIES, RULES)
    client = cluster.sender()
    lines = [client.start(crane, "beat", within=300) for crane in CRANES]
    assert all(client.wait(line)["outcome"] == "delivered" for line in lines)
    CONTROL or cluster.down()
    time.sleep(3)
    CONTROL or cluster.up()
    time.sleep(4)
    lines = [client.start(crane, "drive", within=300) for crane in CRANES]
    drove = [crane for crane, line in zip(CRANES, lines) if client.wait(line)["outcome"] == "delivered"]
    print(f"{len(drove)} of {len(CRANES)} cranes drove after their watchdog's stop")
    show(cluster.turns((drove or CRANES)[0]))
    return drove


main(test)
