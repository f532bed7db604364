#!/usr/bin/env python3
"""Reports that a shard's actors have yet to hear stall the next leader, and fail stops on its other shards.

n0's planners send 200,000 messages (--count N) that a rule holds until they miss. Their `outcome` takes 200 us, so most of the reports
are still owed when all have missed. Then n0 is killed and restarted. The stops go to cranes that n1 and n2 lead.
  --control   `outcome` takes no time, so nothing is owed at the kill
"""

import sys

sys.dont_write_bytecode = True
from common import *

RULES = """[[synchronizer]]
name = "permit"
scope = ["planner"]
[[synchronizer.requires]]
message = "leave"
after = "enter"
"""


def test():
    n = option("--count", 200000)
    sending = n / 50000
    with Cluster(rules=RULES) as cluster:
        show(
            cluster.load(
                f"name=orders,to=planner/0-3,kind=32k,every=2,for={sending},fan=100,fan_to=planner/4-11,fan_kind=leave,fan_prio=bulk,fan_within={sending * 1000 + 2000}",
                f"name=slow,to=planner/0-3,act=slow-reports,n={0 if CONTROL else 200},burst=4,every=1000,start={sending + 0.5},for=0.5",
            )
        )
        sleep_until(cluster, 2 * sending + 4)
        print(f"  takeovers so far: {cluster.takeovers()}")
        cluster.mark()

        def fault():
            sleep_until(cluster, 2)
            print(f"  takeovers in the 2 s before the kill: {cluster.takeovers()}")
            cluster.nodes[0].kill()
            time.sleep(1)
            cluster.start(0)

        return report(cluster, cluster.load(stops(12, "crane/4-11"), during=fault)) >= 10


main(test)
