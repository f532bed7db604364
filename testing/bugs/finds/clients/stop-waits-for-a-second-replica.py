#!/usr/bin/env python3
"""Two of a shard's three nodes are down. `send rig/0 stop --braked` could trip the machine at once, through the third.

The manual lets it wait about 10 ms. The fastest of five runs must brake within 250 ms. `--control` kills one node.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    gateway = Gateway(c, "motor/0")
    c.kill(*([2] if CONTROL else [1, 2]))
    sleep(0.5)
    took = []
    for _ in range(5):
        began = now()
        done = c.run("send", "rig/0", "stop", "--priority", "safety", "--within", "20ms", "--braked")
        sleep(0.2)
        took += [at - began for at, word in gateway.events if at >= began and word in ("trip", "stop")][:1]
        say(*done.stdout.split(), "the gateway:", gateway.show(began))
    need(took, "no trip")
    return min(took) > 0.25


main(test)
