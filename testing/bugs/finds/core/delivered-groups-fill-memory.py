#!/usr/bin/env python3
"""One client sends groups of two, each due within an hour, to a shard with `shard_memory_mib = 16`. They are delivered
in milliseconds, and the client hears so. Fails if a node then keeps over five times that memory more than it began with.
--control gives the groups a second."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(
        '[[actors]]\ntype = "meter"\ncount = 3000\nequipment = true\n[settings]\nshard_memory_mib = 16\n'
    )

    def megabytes():
        lines = (line for n in range(3) for line in open(f"/proc/{c.nodes[n].pid}/status"))
        return [int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon")]

    before, delivered = megabytes(), 0
    within = "1000" if CONTROL else "3600000"
    flood = c.spawn(["flood", "pair", "4000", "45", "control", within, "1000"], stdout=subprocess.PIPE)
    for second, line in enumerate(flood.stdout):
        delivered += json.loads(line)["delivered"] // 2
        if second % 5 == 4:
            say(delivered, "groups are delivered. The nodes have", megabytes(), "MiB")
        if delivered > 120_000:
            break
    flood.kill()
    sleep(5)
    grown = [now - then for now, then in zip(megabytes(), before)]
    say(f"5 s after the last of {delivered} groups, the nodes have grown by {grown} MiB")
    need(max(grown) > 80 or delivered > 60_000, "too few groups were delivered")
    return max(grown) > 80


main(test, "meters")
