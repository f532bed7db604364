#!/usr/bin/env python3
"""Messages that wait for one key of a shared interlock make stops to other actors fail. No fault.

One planner has entered, and 20,000 `enter` messages (--count N), one to each of as many planners, wait for it with 10 minutes each.
Their client exits. Then stops go to the cranes, which no rule concerns.
  --control   the rule holds at each actor, and is not shared; as many messages wait
"""

import sys

sys.dont_write_bytecode = True
from common import *

RULES = f"""[[synchronizer]]
name = "lane"
scope = ["planner"]
[[synchronizer.interlock]]
message = "enter"
after = "enter"
until = "leave"
key = "key"
at_most = 1
shared = {"false" if CONTROL else "true"}
"""


def test():
    n, rate, keys = option("--count", 20000), option("--rate", 2000), option("--keys", 1)
    actors = option("--actors", n)
    third = -(-actors // 3)
    with Cluster(planners=(third,) * 3, rules=RULES) as cluster:
        enter = f"kind=enter,prio=bulk,within=600000,to=planner/0-{actors - 1},keys={keys},senders={option('--senders', 1)},burst={rate // 100},every=10,wait=1,settle=0"
        if CONTROL:
            cluster.load(f"name=first,{enter},for={actors / rate}")
        report(cluster, cluster.load(f"name=held,{enter},for={n / rate}", stops(n / rate + 1)))
        cluster.mark()
        return report(cluster, cluster.load(stops(12))) >= 5


main(test)
