#!/usr/bin/env python3
"""On an idle cluster, a stop that a short stall has delayed is refused as `overloaded` at some of its machines.

Three nodes have 120 machines. All three stall for 14 to 19.5 ms while a stop of 20 ms is sent to them. --control has no stall.
"""

import collections
import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    cluster = Cluster(rigs(120, 'sets = ["all"]') + MOTORS)
    button, seen, stops, example = Button(cluster), collections.Counter(), 0, None
    button.until_delivered("all", "urgent", how="broadcast", within=1000)
    for step in range(110):
        if not CONTROL:
            cluster.pause(0, 1, 2)
        end = now() + 0.014 + step * 0.00005
        line = button.post("all", "urgent", how="broadcast", within=20)
        while now() < end:
            pass
        cluster.unpause(0, 1, 2)
        button.sync()
        sleep(0.1)
        seen.update(f"{it.get('outcome')} {it.get('reason', '')}".strip() for it in button.out[line])
        refused = [it for it in button.out[line] if it.get("reason") == "overloaded"]
        stops, example = stops + bool(refused), example or refused[:1]
    say(f"{stops} of 110 stops were refused as overloaded somewhere:", dict(seen), example)
    return stops > 0


main(test)
