#!/usr/bin/env python3
"""One turn that publishes 100 records of 1 MB deposes leader after leader, on idle nodes.

The turn has 20 s, and may be refused or fail. It is the bug if it causes over two takeovers. --control publishes three records.
"""

import os
import shutil
import subprocess
import sys
import tempfile

sys.path.insert(0, "testing/bugs/turns")
from rig import *

RECORDS = 3 if CONTROL else int(os.environ.get("RECORDS", 100))


def test():
    cluster = Cluster(rigs(6) + MOTORS)
    feed, button = Button(cluster), Button(cluster)
    sleep(1)
    takeovers = lambda: sum(cluster.read(f"n{n}.log").count('"takeover"') for n in range(3))
    before, began, stops = takeovers(), now(), []
    line = feed.post("rig/0", "slow", {"then": "grow 1000000" + "; publish big x" * RECORDS}, "bulk", 20000)
    while now() < began + 22 and (line not in feed.out or now() < began + 4):
        stops.append(
            button.send(f"rig/{1 + len(stops) % 5}", "urgent", within=100)[-1]["outcome"] == "delivered"
        )
        sleep(0.01)
    told = [
        (it.get("outcome"), it.get("reason"), round(it["at"] - began, 1)) for it in feed.out.get(line, [])
    ]
    say(
        f"{RECORDS} MB: {takeovers() - before} takeovers; {stops.count(False)} of {len(stops)} stops of 100 ms failed; the sender heard {told}"
    )
    return takeovers() - before > 2


main(test)
