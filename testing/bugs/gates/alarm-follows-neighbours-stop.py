#!/usr/bin/env python3
"""An alarm's move to its actor's own endpoint is handed over after a later stop from another actor of the shard.

motor/0 is declared with `each`, and has no trip, so rig/3, in the same shard, may command it too (docs/cluster-file.md). While the gateway is in
a fade, rig/0's demand sends `drive`. 800 ms later rig/3 sends `stop`.
With --control the endpoint is declared with `from = ["rig"]`, and the alarm is superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

RULE = """[[synchronizer]]
name = "park"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "drive", to = "motor/0", deadline = "100ms" }
"""


def test():
    endpoint = '[[endpoint]]\nname = "motor/0"\nfrom = ["rig"]\n' if CONTROL else MOTORS
    c = Cluster(lab(), rigs(6) + endpoint, RULE)
    gateway, operator, moved = Gateway(c, "motor/0"), Button(c), 0
    for _ in range(3):
        c.cut_client(gateway)
        operator.must("rig/0", "beat", None, "control")
        sleep(1)
        stopped = now()
        operator.must("rig/3", "urgent", {"then": "send @motor/0 stop safety 2000"})
        sleep(0.5)
        c.heal()
        sleep(3)
        say("since the stop:", gateway.show(stopped))
        moved += gateway.since(stopped)[-1:] == ["drive"]
    return moved


main(test, needs_lab=True)
