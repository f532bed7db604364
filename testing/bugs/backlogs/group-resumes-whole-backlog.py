#!/usr/bin/env python3
"""A takeover during a group resumes, in one step, all the bulk of the client that sent the group. Stops on other shards fail.

A client sends one ordered group of two turns of 3 s, the first on n0. From another sender of its own, it sends 200,000 held
bulk messages (--count N) to other planners there. During the group's second turn n0 is killed, and it stays away.
The stops go to cranes that n1 and n2 lead.
  --control   the group comes from another client
"""

import sys

sys.dont_write_bytecode = True
from common import *


def test():
    n = option("--count", 200000)
    with Cluster(planners=(8, 4, 4)) as cluster:
        backlog = f"name=backlog,to=planner/0-3,prio=bulk,burst={n // 400},every=10,for=4,release=300000,within=600000,wait=8,settle=0"
        group = "name=group,group=2,ordered=1,kind=3s,sleep=2900000,to=planner/8+planner/4,within=30000,every=1000,start=0.5,for=0.5,wait=12,settle=0"

        def fault():
            sleep_until(cluster, 5.2)
            print(f"  takeovers before the kill: {cluster.takeovers()}")
            cluster.mark()
            cluster.nodes[0].kill()

        clients = [backlog, group] if CONTROL else [[backlog, group]]
        return (
            report(cluster, cluster.load(*clients, stops(6, "crane/4-11", 4.5, every=2), during=fault)) >= 200
        )


main(test)
