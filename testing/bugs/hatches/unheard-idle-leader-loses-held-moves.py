#!/usr/bin/env python3
"""When a gateway stops hearing one node, the leader of an idle shard, another shard's held commands expire for a second.

rig/0 (zone a) and rig/1 (zone b) may both command `gate`. Every 50 ms rig/0 sends a `drive` that is released after
300 ms, and has 200 ms from then. The followers of rig/1's shard reach both the gateway and their leader throughout.
--own: it is the leader of rig/0's own shard. --control: it is a follower.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

GATE = '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'


def test():
    c = Cluster(lab(), rigs(1, 'node = "n0"') + rigs(1, 'node = "n3"') + GATE, "# none", zones="aaabbb")
    operator, gateway, lost = Button(c), Gateway(c, "gate"), []
    ports = "{" + ",".join(map(str, udp_ports(gateway.proc.pid))) + "}"
    for trial in range(6):
        sleep(2 + trial * 0.17)
        shard = json.loads(c.run("status", "--json").stdout)["shards"]["--own" not in sys.argv]
        unheard = next(it for it in shard["members"] if (it == shard["leader"]) != CONTROL)
        began = now()
        for n in range(50):
            if n == 10:
                c.cut(f"udp dport {ports} ip saddr {c.ip(int(unheard[1:]))}")
            operator.post("rig/0", "plain", {"then": "send @gate drive control 500 300"}, "control")
            sleep(0.05)
        sleep(0.7)
        times = [at for at, word in gateway.events if at >= began and word == "drive"]
        gap = max(b - a for a, b in zip(times, times[1:]))
        lost.append(50 - len(times))
        say(f"{len(times)} of 50 drives were handed over; the longest gap was {gap * 1000:.0f} ms")
        c.heal()
    return sum(count > 3 for count in lost) >= 2


main(test, needs_lab=True)
