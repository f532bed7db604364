#!/usr/bin/env python3
"""A gateway that has never heard one of its two shards is not told to go safe after 10 s.

It starts while it cannot hear zone b. rig/0 (zone a) sends `drive`, and rig/1 (zone b) then sends `stop`.
With --control it loses zone b just after attaching, and is told to go safe 10 s later.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *


def test():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
    c = Cluster(lab(), entries, "# none", zones="aaabbb")
    operator, key = Button(c), c.key("gateway", "--endpoint", "gate")
    known = udp_ports(operator.proc.pid) + [it for n in c.nodes.values() for it in udp_ports(n.pid)]
    zone_b, ports = ",".join(map(c.ip, (3, 4, 5))), ",".join(map(str, set(known)))
    cut = f"ip saddr {{{zone_b}}} udp dport != {{{ports}}}"
    CONTROL or c.cut(cut)
    gateway = Gateway(c, "gate", key=key)
    sleep(0.5)
    CONTROL and c.cut(cut)
    began = now()
    operator.must("rig/0", "plain", {"then": "send @gate drive control 500"}, "control")
    sleep(0.3)
    operator.must("rig/1", "urgent", {"then": "send @gate stop safety 200"})
    sleep(25)
    say("in 25 s:", gateway.show(began), "| rig/1 was told:", operator.where("rig/1")["notes"])
    need(gateway.since(began)[:1] == ["drive"], "no drive")
    return gateway.since(began) == ["drive"]


main(test, needs_lab=True)
