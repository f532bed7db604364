#!/usr/bin/env python3
"""On an endpoint that two actors command, one's older safety command is handed over after the other's stop.

rig/0 (zone a) and rig/1 (zone b) both command `gate`. The gateway cannot hear zone a for a moment. A safety turn of rig/0,
such as a resume, sends `drive` as `control`. 300 ms later rig/1 sends `stop`, which is handed over. Then the link heals.
With --control an ordinary turn sends the same `drive`, and that one is superseded.
"""

from rig import *


def test():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
    c = Cluster(lab(), entries, "# none", zones="aaabbb")
    gateway, operator, moved = Gateway(c, "gate"), Button(c), 0
    for _ in range(3):
        ports = ",".join(map(str, udp_ports(gateway.proc.pid)))
        c.cut(f"ip saddr {{{c.ip(0)},{c.ip(1)},{c.ip(2)}}} udp dport {{{ports}}}")
        began, then = now(), {"then": "send @gate drive control 2000"}
        operator.must("rig/0", "plain", then, "control") if CONTROL else operator.must(
            "rig/0", "urgent", then
        )
        sleep(0.3)
        operator.must("rig/1", "urgent", {"then": "send @gate stop safety 200"})
        sleep(0.3)
        c.heal()
        sleep(2)
        say("gateway:", gateway.show(began))
        moved += gateway.since(began) == ["stop", "drive"]
    return moved


main(test, needs_lab=True)
