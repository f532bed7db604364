#!/usr/bin/env python3
"""A rule holds as much work at rig/0 as a worker can promise. The idle shard must still take work for rig/1.

`slow` declares 400 ms and takes no time, and every deadline is ten minutes, so the machine's speed does not matter.
With --control the rule holds nothing.
"""

from rig import *

RULE = """[[synchronizer]]
name = "permit"
scope = ["rig/0"]
requires = [{ message = "slow", after = "enter" }]
"""
WITHIN = 600_000


def test():
    cluster = Cluster(rigs(2, 'node = "n0"'), RULE)
    holder, other = Button(cluster), Button(cluster)
    other.until_delivered("rig/0", "enter" if CONTROL else "plain", {}, "control", 2000)
    holder.until_delivered("rig/0", "plain", {}, "control", 2000)
    for _ in range(1000):
        holder.post("rig/0", "slow", {}, "control", WITHIN)
    sleep(2)
    for _ in range(5):
        lines = [other.post("rig/1", "slow", {}, "control", WITHIN, release_ms=1000) for _ in range(600)]
        other.sync()
        delivered = sum(other.out[line][-1].get("outcome") == "delivered" for line in lines)
        say(delivered, "of", len(lines), "delivered")
        if delivered == len(lines):
            return False
    return True


main(test)
