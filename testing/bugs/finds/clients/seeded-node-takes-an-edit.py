#!/usr/bin/env python3
"""n1 runs from seeds, with no cluster file. n2 restarts with an edit that nobody has applied, and the other two serve.

Then n1 restarts, twice at most. It has the agreed layout on its disk, so the shard must serve again.
`--control` gives n1 the unedited cluster file in place of the seeds.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    entries = rigs(1) + MOTORS
    c = Cluster(entries, TRIP)
    seeds = "tidegate://" + ",".join(f"{c.ip(n)}:7400" for n in range(3))
    args = [] if CONTROL else ["-c", seeds, "--keys", "keys/cluster.key", "--data", "data/n1"]
    c.term(1)
    c.start(1, args=args)
    c.healthy()
    button = Button(c)
    serves = lambda: button.send("rig/0", "plain", None, "control", 10000)[0].get("outcome") == "delivered"
    c.write("edited.toml", c.read("cluster.toml") + entries)
    c.term(2)
    c.start(2, args=["-c", "edited.toml"])
    sleep(3)
    need(serves(), "two nodes do not serve")
    # Which seed answers first is a matter of chance.
    for _ in range(2):
        c.term(1)
        c.start(1, args=args)
        sleep(3)
        if not serves():
            say("n1's log ends:", c.read("n1.log").splitlines()[-1])
            say(c.run("status").stdout.splitlines()[0])
            return True
    return False


main(test)
