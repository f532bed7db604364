#!/usr/bin/env python3
"""On an endpoint that two shards command, a gateway goes safe for one's stop, and is then handed the other's older move.

rig/0 (zone a) sends `drive`, to be released in 4 s. Then rig/1 (zone b) sends `stop`, and its sender is told `delivered`.
  By default, the gateway is in a fade of half a second, during which zone b loses power and one of its nodes comes back.
  With --attach, the gateway has just started, and hears zone b only a second after zone a.
With --control zone b stays up, or is heard from the start. The drive is then superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *


def once():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
    c = Cluster(lab(), entries, "# none", zones="aaabbb")
    operator, key, attaches = Button(c), c.key("gateway", "--endpoint", "gate"), "--attach" in sys.argv
    zone_b = "{" + ",".join(map(c.ip, (3, 4, 5))) + "}"
    if attaches and not CONTROL:
        known = udp_ports(operator.proc.pid) + [it for n in c.nodes.values() for it in udp_ports(n.pid)]
        c.cut(f"ip saddr {zone_b} udp dport != {{{','.join(map(str, set(known)))}}}")
    gateway = Gateway(c, "gate", key=key)
    sleep(0.2)
    operator.must("rig/0", "plain", {"then": "send @gate drive control 8000 4000"}, "control")
    sleep(0.3)
    if not attaches:
        c.cut_client(gateway)
    stopped = now()
    operator.must("rig/1", "urgent", {"then": "send @gate stop safety 200"})
    if not attaches and not CONTROL:
        c.kill(3, 4, 5)
        c.start(3)
    sleep(0.5)
    c.heal()
    sleep(5)
    say("since the stop:", gateway.show(stopped))
    words = gateway.since(stopped)
    c.close()
    return "go_safe" in words and words[-1] == "drive"


main(lambda: sum(once() for _ in range(3)), needs_lab=True)
