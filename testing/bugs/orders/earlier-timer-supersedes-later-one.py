#!/usr/bin/env python3
"""With no fault and no safety message, a `leave` timer is ended as `Superseded` by the `enter` timer that was due before it.

Both fall due during a turn of 100 ms, and have a second of slack. The interlock, which `stop` may close too, stays closed.
The rule says `turn_order`, without which a timer that was set before a closing never opens it.
--outage: they fall due 500 ms apart while the nodes are stopped. --control: the turn is short, or there is no outage.
"""

import sys

sys.dont_write_bytecode = True
from overdue import *

RULES = """[[synchronizer.interlock]]
message = "drive"
after = ["enter", "stop"]
until = ["leave", "resume"]
turn_order = true
"""


def test():
    if "--outage" in sys.argv:
        return drivers(RULES, [timer("enter", 2000), timer("leave", 2500)]) != CRANES
    script = [timer("enter", 20, slack=1000), timer("leave", 80, slack=1000)]
    return drivers(RULES, script + [dict(do="sleep", ms=100)] * (not CONTROL), None) != CRANES


main(test)
