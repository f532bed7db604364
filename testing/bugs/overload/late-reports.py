#!/usr/bin/env python3
"""Actors hear of their sends long after deadline + 50 ms, when many fail together. No fault, and cores to spare.

Every 400 ms, 200 planners of one node each send 200 messages with 60 ms, within their declared budgets, to four planners of
another node that can run about 1,000 in that time. Each planner times the first report of each send in `outcome`,
less `Report::held` and `Report::before_takeover`.
  --control   each sends 20
  --cut       100 planners each send 200 with 500 ms, to a zone that is paused. The senders' own shard is healthy
  --far       with --cut: each sends 400 with 2 s, which is too far for their reports to be booked
"""

import sys

sys.dont_write_bytecode = True
from flows import *


def test():
    fan = 20 if CONTROL else 200
    if "--cut" in sys.argv:
        cluster, actors, senders = Loaded(nodes=6, planners=(100, 0, 0, 4), cranes=()), 100, "planner/0-99"
        flow = "every=1000,fan_to=planner/100-103,fan_within=500"
        if "--far" in sys.argv:
            fan, flow = fan * 2, "every=4000,fan_to=planner/100-103,fan_within=2000,start=0.5"

        def during():
            for pause, sent in ((0.2, signal.SIGSTOP), (4.5, signal.SIGCONT)):
                time.sleep(pause)
                for i in (3, 4, 5):
                    cluster.nodes[i].send_signal(sent)
    else:
        cluster, actors, senders, during = Loaded(planners=(4, 200, 4)), 200, "planner/4-203", None
        flow = "every=400,fan_to=planner/0-3,fan_kind=60us,fan_spin=50,fan_within=60"
    with cluster:
        show(
            cluster.load(
                f"name=orders,to={senders},kind=32k,burst={actors},for=3,fan={fan},{flow}", during=during
            )
        )
        time.sleep(1)
        waits, late, reports = cluster.waits_since(), {}, {}
        for actor in cluster.get(senders):
            for name, n in actor["reports"].items():
                reports[name] = reports.get(name, 0) + n
            for turn, (n, worst) in actor["late_reports"].items():
                before = late.get(burst := (int(turn) - 1) // actors, (0, 0))
                late[burst] = (before[0] + n, max(before[1], worst))
        print("  reports:", reports)
        for burst, (n, worst) in sorted(late.items()):
            print(
                f"  burst {burst}: {n} of {actors * fan} reports were past the bound, the worst at deadline + {worst} ms"
            )
        print(f"  takeovers: {cluster.takeovers()}; waited {waits} ms for a core")
    return sum(n for n, _ in late.values()) > 1000


main(test, "overload")
