#!/usr/bin/env python3
"""A leader is deposed each time a backlog of over 200,000 doubles. No fault.

A client sends 100,000 tiny held bulk messages a second for 6 s, well inside `shard_memory`. Another sends control messages to cranes.
  --control   the messages are not held, so there is no backlog
"""

import sys

sys.dont_write_bytecode = True
from flows import *


def test():
    with Loaded() as cluster:
        show(
            cluster.load(
                f"name=backlog,to=planner/0-3,prio=bulk,burst=1000,every=10,for=6,release={0 if CONTROL else 60000},within=90000,wait=1,settle=0",
                "name=control,prio=control,within=30,to=crane/0-11,every=1,for=7",
            )
        )
        print(f"  takeovers: {cluster.takeovers()}; waited {cluster.waits_since()} ms for a core")
        return cluster.takeovers() >= 2


main(test, "overload")
