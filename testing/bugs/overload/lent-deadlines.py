#!/usr/bin/env python3
"""One sender's backlog whose deadlines fall (or are all the same moment) takes every shard of its three nodes down,
and they stay down after the sender has gone. No fault.

A client sends one planner 1,000 small bulk messages a second for 8 s, held until 100 s from now, and exits.
  default       each deadline is 2 ms shorter than the one before, so each is due about 1 ms earlier
  --same-time   2,000 a second, all due at the same moment: deadline = T - now
  --ready       one burst of 20,000 that are not held, with falling deadlines; 50 ms control messages go on beside it
  --refused     50,000 ordinary bulk messages, then bursts of 300 control messages of the same sender, which are refused
  --control     all have the same deadline, counted from each send; with --refused, the bursts have another sender
Another client sends 50 stops a second to cranes, which are on other shards.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    flood = "name=backlog,to=planner/0,prio=bulk,start=1,every=10,for=8,release=100000,within=200000,wait=1,settle=0,"
    if "--refused" in sys.argv:
        flood = [
            "name=backlog,senders=0,to=planner/0,prio=bulk,kind=60us,spin=40,burst=5000,every=100,for=1,within=9000",
            f"name=urgent,senders={int(CONTROL)},to=planner/0,prio=control,within=1000,start=1.2,burst=300,every=200,for=1",
        ]
    elif "--ready" in sys.argv:
        flood = "name=backlog,to=planner/0,prio=bulk,start=1,kind=60us,spin=40,burst=20000,every=9000,for=1,within=10000"
        flood += "" if CONTROL else ",shrink=0.1"
    elif "--same-time" in sys.argv:
        flood += "burst=20" + ("" if CONTROL else ",fixed=1")
    else:
        flood += "burst=10" + ("" if CONTROL else ",shrink=2")
    seconds = 6 if {"--ready", "--refused"} & set(sys.argv) else 30
    beside = [
        f"name=stops,kind=stop,prio=safety,within=20,to=crane/0-11,every=20,for={seconds},settle=1",
        f"name=control,prio=control,within=50,to=crane/0-11,every=10,for={seconds},settle=1",
    ]
    with Cluster() as cluster:
        gate = cluster.spawn("gate", str(seconds + 2), "hoist/0-11")
        flows = cluster.load(flood, beside)
        show(flows)
        stops = flows["stops"]["seconds"]
        share = [
            100 * stops[str(s)].get("delivered", 0) // sum(stops[str(s)].values()) for s in range(seconds)
        ]
        print("  % of stops delivered in each second:", *share)
        print(
            f"  takeovers: {cluster.takeovers()}; the nodes' threads waited {cluster.waits_since()} ms for a core"
        )
        told = [ms for ms, _ in told_after(gate) if ms > 70]
        print(
            f"  gateways told past the bound: {len(told)}, the worst {max(told, default=0)} ms after the turn"
        )
        return cluster.takeovers() >= 4


main(test)
