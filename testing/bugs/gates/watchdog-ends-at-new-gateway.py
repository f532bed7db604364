#!/usr/bin/env python3
"""On an endpoint that two shards command, a watchdog's stop is given up for good, though nothing has superseded it.

The gateway crashes with a held command outstanding, and is restarted. The watchdog lapses while the successor still waits
for that command to expire. Its stop becomes "go safe", and is never tried again. With --control only one shard commands
the endpoint, and the stop is handed over when the wait ends.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

RULE = """[[synchronizer]]
name = "watchdog"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "stop", to = "gate", deadline = "100ms", priority = "safety" }
"""


def test():
    senders = '"rig/0"' if CONTROL else '"rig"'
    entries = (
        rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + f'[[endpoint]]\nname = "gate"\nfrom = [{senders}]\n'
    )
    c = Cluster(lab(), entries, RULE, zones="aaabbb")
    gateway, operator, lost = Gateway(c, "gate"), Button(c), 0
    for _ in range(3):
        operator.must("rig/0", "beat", {"then": "send @gate drive control 2000 1500"}, "control")
        gateway.proc.kill()
        began, gateway = now(), Gateway(c, "gate")
        sleep(6)
        words = gateway.since(began)
        say("the successor:", words[:3], "..", words[-1], "| rig/0:", operator.where("rig/0")["notes"][-2:])
        lost += "stop" not in words
    return lost


main(test, needs_lab=True)
