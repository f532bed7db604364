#!/usr/bin/env python3
"""Some hundreds of planners hang in a handler, asleep. Stops to cranes, which are in other shards, fail.

Each of n0's 500 planners (--count N) gets one bulk message with 10 minutes, whose handler blocks for good.
The shard finds about ten of them a second, so it takes about 25 s to show (--for S).
  --control   the handlers return
"""

import sys

sys.dont_write_bytecode = True
from common import *


def test():
    n, seconds = option("--count", 500), option("--for", 40)
    with Cluster(planners=(n, 4, 4)) as cluster:
        flows = cluster.load(
            f"name=plans,kind=60us,act={'' if CONTROL else 'hang'},prio=bulk,within=600000,to=planner/0-{n - 1},burst={n},every=1000,start=1,for=0.5,wait=1,settle=0",
            stops(seconds),
        )
        print("  threads:", [len(os.listdir(f"/proc/{p.pid}/task")) for p in cluster.nodes.values()])
        return report(cluster, flows) >= 20


main(test)
