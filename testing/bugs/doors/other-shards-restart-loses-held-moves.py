#!/usr/bin/env python3
"""A planned restart of one node in another zone makes a healthy shard's held commands expire.

rig/0 (zone a) and rig/1 (zone b) may both command `gate`. rig/1 is idle. Every 50 ms rig/0 sends a `drive` that is
released after 300 ms, and has 200 ms from then. The leader of rig/1's shard gets SIGTERM, and hands over in a few ms.
--kill: it gets SIGKILL. --own: it is the leader of rig/0's own shard.
--control: only rig/0 may command `gate`.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

GATE = f'[[endpoint]]\nname = "gate"\nfrom = ["{"rig/0" if CONTROL else "rig"}"]\n'
NODE = 0 if "--own" in sys.argv else 3


def test():
    c = Cluster(lab(), rigs(1, 'node = "n0"') + rigs(1, 'node = "n3"') + GATE, "# none", zones="aaabbb")
    operator, gateway, lost = Button(c), Gateway(c, "gate"), []
    for trial in range(5):
        sleep(1 + trial * 0.2)
        began, lines = now(), []
        for n in range(50):
            if n == 10:
                c.nodes[NODE].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
            then = "send @gate drive control 500 300"
            lines.append(operator.post("rig/0", "plain", {"then": then}, "control"))
            sleep(0.05)
        sleep(0.7)
        sent = sum(operator.out[line][-1]["outcome"] == "delivered" for line in lines)
        times = [at for at, word in gateway.events if at >= began and word == "drive"]
        gap = max(b - a for a, b in zip(times, times[1:]))
        lost.append(sent - len(times))
        say(f"{len(times)} of {sent} drives were handed over; the longest gap was {gap * 1000:.0f} ms")
        c.nodes[NODE].wait()
        c.start(NODE)
        c.healthy()
    say("rig/0 was told", set(operator.where("rig/0")["notes"]))
    return sum(count > 2 for count in lost) >= 2


main(test, needs_lab=True)
