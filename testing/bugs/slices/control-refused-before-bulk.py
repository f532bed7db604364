#!/usr/bin/env python3
"""A control message with ample time is refused behind 2,049 of its own sender's bulk messages, while bulk is accepted.
No fault. --control: the backlog is 1,800."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "overload"))
from rig import *


def test():
    with Cluster() as c:
        f = c.load(
            [
                f"name=backlog,senders=0,to=planner/0,prio=bulk,burst={90 if CONTROL else 150},every=10,for=0.2,release=2000,within=60000",
                "name=control,senders=0,to=planner/0,prio=control,within=20000,start=0.6,for=0.5,every=50",
                "name=bulk,senders=0,to=planner/0,prio=bulk,within=60000,start=0.62,for=0.5,every=50",
            ]
        )
        show(f)
        return count(f["control"], "refused") > 0 and count(f["bulk"], "refused") == 0


main(test)
