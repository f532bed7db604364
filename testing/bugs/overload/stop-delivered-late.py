#!/usr/bin/env python3
"""A 20 ms stop that ran 25 to 60 ms after the call is reported `Delivered`: its deadline only starts once the call has
the client's lock, which a backlog of the same client can hold for that long.

One thread of a client sends 500 stops a second. Each carries the time just before the call, and its handler adds the time of
its turn, on the host's monotonic clock. Another thread, with another sender, sends tiny bulk messages to planners.
  default     no fault: 100,000 a second for 6 s, held, well inside `shard_memory`
  --cut       three bursts of 50,000, each due at one moment, to a zone that is paused. The stops go to a healthy zone
  --control   the bulk comes from another client
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    stops = "name=stops,kind=stop,prio=safety,within=20,to=crane/0-11,every=2,for=6"
    if "--cut" in sys.argv:
        cluster = Cluster(nodes=6, planners=(0, 0, 0, 4))
        bulk = [
            f"name=bulk,to=planner/0-3,prio=bulk,burst=50000,every=9000,for=1,start={at - 1},within={at * 1000},fixed=1,settle=0"
            for at in (2, 3.5, 5)
        ]

        def during():
            time.sleep(1)
            for i in (3, 4, 5):
                cluster.nodes[i].send_signal(signal.SIGSTOP)
    else:
        cluster, during = Cluster(), None
        bulk = [
            "name=bulk,to=planner/0-3,prio=bulk,burst=1000,every=10,for=6,release=60000,within=90000,wait=1,settle=0"
        ]
    with cluster:
        gate = cluster.spawn("gate", "30", "hoist/0-11")
        time.sleep(0.5)
        flows = (
            cluster.load(bulk, stops, during=during)
            if CONTROL
            else cluster.load([*bulk, stops], during=during)
        )
        show(flows)
        with open(f"/proc/self/fd/{gate.out.fileno()}") as out:
            turns = [row for row in map(json.loads, out) if "turn" in row]
        late = [round(row["turn"] - row["sent"], 1) for row in turns if row["turn"] - row["sent"] > 21]
        print(f"  stops whose turns count, and began over 21 ms after the call: {late} ms")
        print(
            f"  takeovers: {cluster.takeovers()}; waited {cluster.waits_since()[:3]} and {cluster.client_waits} ms for a core"
        )
        return bool(late)


main(test)
