#!/usr/bin/env python3
"""After an outage, a `leave` timer runs after an `enter` that fell due 500 ms later. The interlock is left open.

By default `enter` is an alarm. --slack: both are timers, and `leave` has 10 s of slack.
--pause: the nodes are paused, not stopped. --control: there is no outage.
"""

import sys

sys.dont_write_bytecode = True
from overdue import *

RULES = 'interlock = [{ message = "drive", after = "enter", until = "leave" }]\n'
if "--slack" in sys.argv:
    main(lambda: drivers(RULES, [timer("leave", 2000, slack=10_000), timer("enter", 2500)]))
else:
    main(lambda: drivers(RULES + alarm("enter", 2500), [timer("leave", 2000)]))
