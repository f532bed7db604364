#!/usr/bin/env python3
"""Idle clients' roll calls of a changing set with many candidates depose live leaders. No fault and no load.

60,000 planners (--count N) may join a set, which one planner on n0 keeps. 300 clients (--clients N) connect within 100 s (--ramp S), and send nothing.
  --control   as many planners and clients, but only 12 may join
"""

import sys

sys.dont_write_bytecode = True
from common import *


def test():
    n, clients, ramp = option("--count", 60000), option("--clients", 300), option("--ramp", 100)
    cluster = Loaded(planners=(n // 3,) * 3)
    may_join = ", ".join(f'"planner/{i}"' for i in range(12)) if CONTROL else '"planner"'
    open(f"{cluster.dir}/cluster.toml", "a").write(
        f'[[set]]\nname = "yard"\nmembers = ["planner/0"]\nmay_join = [{may_join}]\n'
    )
    with cluster:

        def connect():
            sleep_until(cluster, 2)
            idle = [cluster.client("idle", str(clients // 5)) for _ in range(5)]
            sleep_until(cluster, ramp)
            print(
                f"  {sum(os.fstat(it.out.fileno()).st_size for it in idle) // 2} clients have connected; takeovers so far: {cluster.takeovers()}"
            )

        report(cluster, cluster.load(stops(10, start=ramp), during=connect))
        return cluster.takeovers() >= 50


main(test)
