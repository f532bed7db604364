#!/usr/bin/env python3
"""A timer that a shared separation held past its slack runs seconds later, if the separation ran out in an outage.

--local: the rule is not shared. --pause: the nodes are paused, not stopped. --control: there is no outage.
"""

import sys

sys.dont_write_bytecode = True
from overdue import *

SHARED = "false" if "--local" in sys.argv else "true"
RULES = f"""[[synchronizer]]
name = "lane"
scope = ["crane"]
separation = [{{ message = "drive", after = "park", at_least = "2500ms", shared = {SHARED} }}]
"""


def test():
    cluster = Cluster(ENTRIES, RULES)
    cluster.sender().script("crane/0", timer("drive", 1500, slack=50), kind="park")
    time.sleep(0.2)
    time.sleep(3) if CONTROL else outage(cluster)
    time.sleep(2)
    turns = cluster.turns("crane/0")
    show(turns)
    return any(turn["kind"] == "drive" for turn in turns)


main(test)
