#!/usr/bin/env python3
"""Groups that were delivered long ago, with far deadlines, stall the next leader, and fail stops on its other shards.

A client sends atomic groups of two to n0's planners, each with an hour: 60,000 (--count N). All are decided, and the cluster falls idle.
Then n0 is killed and restarted. The stops go to cranes that n1 and n2 lead.
  --control   the groups have 4 s
"""

import sys

sys.dont_write_bytecode = True
from common import *


def test():
    n, rate = option("--count", 60000), option("--rate", 1800)
    with Loaded(planners=(400, 4, 4)) as cluster:
        flows = cluster.load(
            f"name=groups,group=2,prio=normal,within={4000 if CONTROL else 3600000},to=planner/0-399,burst={rate // 200},every=5,for={n / rate},wait=30"
        )
        show(flows)
        if flows["groups"]["open"]:
            raise RuntimeError("the groups were not all decided")
        print(f"  takeovers while they ran: {cluster.takeovers()}")
        time.sleep(5)
        cluster.mark()

        def fault():
            sleep_until(cluster, 2)
            cluster.nodes[0].kill()
            time.sleep(1)
            cluster.start(0)

        return report(cluster, cluster.load(stops(12, "crane/4-11"), during=fault)) >= 10


main(test)
