#!/usr/bin/env python3
"""One node is killed and restarted while a planning shard has a backlog. Its successor stalls, with all its other shards.
So stops fail on shards that the dead node never led, and gateways are told past the bound.

  default     n0's planners have 200,000 bulk sends unsettled, with 10 minutes each (--count N)
  --inbox     n0's planners hold 50,000 bulk messages from a client, which goes on sending to them
  --control   the same fault with no backlog
The stops go to cranes that n1 and n2 lead.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    n = int(sys.argv[sys.argv.index("--count") + 1]) if "--count" in sys.argv else 200000
    if "--inbox" in sys.argv:
        backlog = [
            f"name=backlog,senders=0,to=planner/0-2,burst={0 if CONTROL else 167},every=10,for=3,release=60000,within=90000,prio=bulk,wait=1,settle=0",
            "name=own,senders=0,to=planner/3,prio=control,within=100,every=5,for=12,settle=1",
        ]
    else:
        backlog = (
            f"name=orders,to=planner/0-3,kind=32k,every=3,for=3,fan={0 if CONTROL else n // 1000},fan_to=planner/4-11,"
            "fan_kind=500us,fan_spin=400,fan_prio=bulk,fan_within=600000"
        )
    with Cluster() as cluster:
        gate = cluster.spawn("gate", "30", "hoist/0-11")

        def fault():
            time.sleep(4.5)
            cluster.mark()
            cluster.nodes[0].kill()
            time.sleep(1)
            cluster.start(0)

        flows = cluster.load(
            backlog,
            "name=stops,kind=stop,prio=safety,within=20,to=crane/4-11,every=10,for=12,settle=1",
            during=fault,
        )
        stops, told = flows["stops"], sorted(ms for ms, _ in told_after(gate))
        failed = stops["sent"] - count(stops, "delivered")
        print("  stops:", stops["first"], "then", stops["final"])
        print(
            "  stops not delivered in each second:",
            *(
                sum(v.values()) - v.get("delivered", 0)
                for _, v in sorted(stops["seconds"].items(), key=lambda it: int(it[0]))
            ),
        )
        print(
            f"  gateways told past 70 ms: {[ms for ms in told if ms > 70]}; takeovers: {cluster.takeovers()}; waited {cluster.waits_since()[1:]} ms"
        )
        return failed >= 4


main(test)
