#!/usr/bin/env python3
"""Steps that walk a whole backlog depose live leaders, and fail stops to cranes in other shards. No fault.

  broadcast     a planner broadcasts bulk to 60,000 planners, every 3 s
  retire        20 spawned actors a second retire, beside 500,000 waiting messages
  retire-keys   the same, beside 500,000 keys of a rule
  group         a group of two every 6 s, beside 200,000 waiting messages
  timers        a shard with 500,000 timers that have deadlines takes checkpoints
  --count N     another size
  --control     `broadcast`: the same turns, without the broadcast. `timers`: the same turns, with no timers. The others: the same
                backlog, with plain messages for the retirements or groups
The backlog is built first, and only what happens once it stands is judged.
"""

import sys

sys.dont_write_bytecode = True
from common import *

KEYS = """[[synchronizer]]
name = "permit"
scope = ["planner"]
[[synchronizer.requires]]
message = "leave"
after = "enter"
key = "key"
"""


def test():
    what, rules, planners, more = sys.argv[1], "", (8, 4, 4), ""
    n = option("--count", {"broadcast": 60000, "group": 200000}.get(what, 500000))
    many = f"name=backlog,to=planner/0-3,prio=bulk,burst=500,every=10,for={n / 50000}"
    backlog, seconds = f"{many},release=300000,within=600000,wait=1,settle=0", option("--for", 15)
    if what == "broadcast":
        planners, backlog, more = (n // 3,) * 3, None, '[[set]]\nname = "all"\nmembers = ["planner"]\n'
        trigger = f"to=planner/0,kind=300ms,act={'' if CONTROL else 'broadcast'},act_within=60000,within=2500,every=3000"
    elif what in ("retire", "retire-keys"):
        if what == "retire-keys":
            rules, backlog = KEYS, f"{many},kind=enter,keys={n},within=60000"
        trigger = f"to=planner/4,kind=60us,act={'' if CONTROL else 'visit'},every=50"
    elif what == "group":
        trigger, seconds = f"to=planner/4-5,group={0 if CONTROL else 2},every=6000", option("--for", 31)
    elif what == "timers":
        backlog = f"name=backlog,to=planner/0-3,prio=bulk,kind=32k,act={'' if CONTROL else option('--act', 'timers')},n=100,act_within=3600000,within=60000,every=2,for={n / 50000}"
        trigger, seconds = "to=planner/4-7,kind=32k,prio=bulk,write=30000,every=2", option("--for", 30)
    else:
        raise RuntimeError(__doc__)
    cluster = Loaded(planners=planners, rules=rules)
    open(f"{cluster.dir}/cluster.toml", "a").write(more)
    with cluster:
        if backlog:
            show(cluster.load(backlog))
            print(f"  takeovers while it was built: {cluster.takeovers()}")
        time.sleep(4)
        cluster.mark()
        beside = f"name=control,prio=control,within=50,to=planner/6-7,every=5,for={seconds + 1},settle=1"
        lost = report(
            cluster,
            cluster.load(f"name={what},{trigger},start=0.5,for={seconds}", beside, stops(seconds + 1)),
        )
        return cluster.takeovers() >= 6 or lost >= 10


main(test)
