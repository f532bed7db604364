#!/usr/bin/env python3
"""After a rolling restart, an `ordered` rule's like members no longer run in order of arrival.

Seven `enter` messages arrive 100 ms apart. The nodes are restarted one at a time, and
then the eighth arrives. --control: no node is restarted.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 24\nequipment = true\n'  # crane/N is on node-(N mod 3)
MEMBERS = [f"crane/{n}" for n in (1, 2, 4, 5, 7, 8, 10, 11)]
RULE = (
    '[[synchronizer]]\nname = "convoy"\nscope = ["crane"]\n[[synchronizer.ordered]]\n'
    f'members = {json.dumps(["enter"] * 8)}\nwithin = "1s"\n'
)


def test():
    cluster = Cluster(CRANES, RULE)
    client = cluster.sender()
    for actor in MEMBERS:
        if actor == MEMBERS[-1] and not CONTROL:
            cluster.roll()
            time.sleep(1)
        line = client.start(actor, "enter", within=20_000)
        time.sleep(0.1)
    assert client.wait(line)["outcome"] == "delivered"
    ran = [it["actor"] for it in cluster.turns(*MEMBERS) if it["kind"] == "enter"]
    print("they ran at", *ran)
    return ran != MEMBERS


main(test)
