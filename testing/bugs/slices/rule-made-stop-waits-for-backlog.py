#!/usr/bin/env python3
"""A stop that a rule makes a safety message waits while a new leader takes on ANOTHER client's backlog.
--control: no backlog. `safety`: the same backlog, but the stop is sent as safety."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "overload"))
from rig import *

RULES = '[[synchronizer]]\nname = "s"\nscope = "crane"\n[[synchronizer.deadline]]\nmessage = "stop"\npriority = "safety"\n'


def test():
    with Cluster(rules=RULES) as c:
        _gate = c.spawn("gate", "30", "hoist/0-11")

        def fault():
            time.sleep(3.3)
            c.mark()
            c.nodes[0].kill()

        prio = "safety" if "safety" in sys.argv else "normal"
        f = c.load(
            f"name=backlog,senders=0,to=crane/0-2,prio=bulk,burst={0 if CONTROL else 600},every=10,for=2.5,release=60000,within=90000,wait=2,settle=0",
            f"name=stops,to=crane/3,kind=stop,prio={prio},within=60,start=2.8,every=5,for=1.5,settle=1",
            during=fault,
        )
        s = f["stops"]
        print(
            "  backlog",
            f["backlog"]["sent"],
            f["backlog"]["first"],
            "stops",
            s["final"],
            s["ms"],
            "takeovers",
            c.takeovers(),
            "waited",
            c.waits_since()[1:],
        )
        return s["sent"] - count(s, "delivered", "final") >= 8


main(test)
