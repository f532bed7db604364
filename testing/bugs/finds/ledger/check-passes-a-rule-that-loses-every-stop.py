#!/usr/bin/env python3
"""`check` passes an `atomic` rule of a stop and another message, and says that they are delivered. The stop can never run.

`--control` does not call the message a stop."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

RULES = """[[synchronizer]]
name = "hand-over"
scope = ["rig"]
atomic = [{ members = [{ kind = "exit", to = "rig/0" }, { kind = "enter", to = "rig/1" }], within = "200ms" }]
"""


def test():
    try:
        c = Cluster(rigs(2), ("" if CONTROL else 'stops = ["exit"]\n') + RULES)
    except CannotRun as why:
        if "hand-over" in str(why) or "atomic" in str(why):
            return False
        raise
    say(c.checked)
    b = Button(c)
    lines = [b.post("rig/0", "exit", {}, "control", 1000), b.post("rig/1", "enter", {}, "control", 1000)]
    b.sync()
    say([b.out[it] for it in lines])
    return b.out[lines[0]][-1].get("reason") == "invalid_group"


main(test)
