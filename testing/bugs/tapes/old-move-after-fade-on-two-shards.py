#!/usr/bin/env python3
"""After a fade, a gateway of two shards is handed one shard's old move, long after the other's delivered stop.

rig/0 (zone a) sends `drive`, to be released in 1 s. The gateway then fades out for 1.5 s or more, and meanwhile
rig/1 (zone b) sends `stop`. Zone a confirms its drive as soon as the fade ends, and zone b repeats its stop only slowly.
With --control both actors are in one shard, which confirms nothing until the gateway has the stop.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

GATE = '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'


def test():
    if CONTROL:
        c = Cluster(lab(), rigs(2, 'node = "n0"') + GATE, "# none")
    else:
        c = Cluster(lab(), rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + GATE, "# none", zones="aaabbb")
    operator, moved = Button(c), 0
    gateway = Gateway(c, "gate", key=c.key("gateway", "--endpoint", "gate"))
    for trial in range(8):
        sleep(0.5)
        operator.must("rig/0", "plain", {"then": "send @gate drive control 5000 1000"}, "control")
        sleep(0.1)
        c.cut_client(gateway)
        stopped = now()
        operator.must("rig/1", "urgent", {"then": "send @gate stop safety 20"})
        sleep(1.5 + trial * 0.07)
        c.heal()
        sleep(1.5)
        say("since the stop:", gateway.show(stopped))
        moved += "drive" in gateway.since(stopped)
    return moved


main(test, needs_lab=True)
