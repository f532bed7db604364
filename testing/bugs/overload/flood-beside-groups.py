#!/usr/bin/env python3
"""A burst to an actor that has a group waiting deposes a live leader, and accepted messages to other actors miss. No fault.

Once a second, 8,000 small bulk messages go to planner/0. 25 held groups a second include planner/0.
500 control messages a second, with 30 ms, go to other actors of that node.
  --control   the groups include its neighbour planner/1 instead
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    with Cluster() as cluster:
        flows = cluster.load(
            f"name=groups,to=planner/{int(CONTROL)}+planner/4+planner/8,group=3,prio=control,release=2000,within=2500,every=40,for=16",
            "name=flood,to=planner/0,prio=bulk,kind=60us,spin=40,burst=8000,every=1000,within=2000,start=1,for=15",
            "name=control,to=planner/2-3+crane/0-3,prio=control,within=30,every=2,for=16",
        )
        show(flows)
        missed = count(flows["control"], "missed", "final")
        failed = flows["control"]["sent"] - count(flows["control"], "delivered", "final")
        print(
            f"  takeovers: {cluster.takeovers()}; control messages accepted and missed: {missed}, failed in all: {failed};",
            f"waited {cluster.waits_since()} ms for a core",
        )
        return cluster.takeovers() >= 3 or missed >= 3


main(test)
