#!/usr/bin/env python3
"""One actor's crashing messages get every other actor of its shard barred: their sound messages are failed unrun.

planner/4 sends crane/0 a message that aborts its handler, and tries again twice a second for 12 s.
planner/5, on the same node, sends crane/1 sound messages of the same kind, 20 a second. So does planner/8, on another node.
  --control   planner/4's messages panic instead, which is no crash
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    with Cluster() as cluster:
        sends = "kind=500us,for=12,fan=1,fan_kind=60us,fan_prio=control,fan_within=150"
        cluster.load(
            f"name=bad,to=planner/4,every=500,fan_to=crane/0,fan_crash={1 if CONTROL else 2},{sends}",
            f"name=neighbour,to=planner/5,every=50,fan_to=crane/1,{sends}",
            f"name=stranger,to=planner/8,every=50,fan_to=crane/2,{sends}",
        )
        time.sleep(0.5)
        bad, neighbour, stranger = cluster.get("planner/4-5+planner/8")
        for actor in (bad, neighbour, stranger):
            print(
                f"  {actor['actor']} sent {actor['fanned']}; failures: {actor['reports']}; the last: {actor['last_failure']!r}"
            )
    return neighbour["reports"].get("missed_handler_failed", 0) > 5


main(test)
