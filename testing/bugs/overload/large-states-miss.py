#!/usr/bin/env python3
"""Admission does not count the time to save an actor's state, so accepted messages miss. No fault, handlers in budget.

200 planners of one node each have a state of 500 KB (--bytes N). Every 1.5 s each gets one 5 us control message with 50 ms, which
changes a counter. Four planners with no such state get steady 50 ms control messages from another client.
  --control   the states are 100 bytes
"""

import sys

sys.dont_write_bytecode = True
from flows import *


def test():
    size = (
        100 if CONTROL else int(sys.argv[sys.argv.index("--bytes") + 1]) if "--bytes" in sys.argv else 500000
    )
    with Loaded(planners=(204, 4, 4)) as cluster:
        if (
            count(
                cluster.load(
                    f"name=fill,to=planner/0-199,kind=4mb,write={size},burst=200,every=9000,for=1,within=20000"
                )["fill"],
                "delivered",
            )
            < 200
        ):
            raise RuntimeError("the states were not filled")
        time.sleep(2)
        cluster.mark()
        flows = cluster.load(
            "name=round,to=planner/0-199,burst=200,every=1500,for=7,within=50,prio=control",
            "name=neighbours,to=planner/200-203,every=5,for=7,within=50,prio=control",
        )
        show(flows)
        print(f"  takeovers: {cluster.takeovers()}; waited {cluster.waits_since()} ms for a core")
        return count(flows["round"], "missed", "final") >= 20


main(test, "overload")
