#!/usr/bin/env python3
"""A stop is delivered, and its leader is then left alone before it has heard of the commit. The gateway is never told.

One actor, its own endpoint, no trip. One node is dead, and the gateway is in a fade of half a second. The stop is
`delivered` on the word of the leader and its follower. The follower dies before the leader has heard it (a one-way cut
times that). With --cut it lives on behind that cut, and the gateway hears only the follower.
With --control the leader dies instead, and the follower tells the gateway to go safe.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def once():
    c = Cluster(rigs(1) + MOTORS, "# none")
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    leader = int(json.loads(c.run("status", "--json").stdout)["shards"][0]["leader"][1:])
    follower, third = (leader + 1) % 3, (leader + 2) % 3
    sleep(1)
    c.kill(third)
    c.cut_client(gateway)
    c.cut(f"ip saddr {c.ip(follower)} ip daddr {c.ip(leader)}")
    stopped = now()
    operator.must("rig/0", "stop")
    if CONTROL or "--cut" not in sys.argv:
        c.kill(leader if CONTROL else follower)
    sleep(0.5)
    if "--cut" in sys.argv:
        ports = ",".join(map(str, udp_ports(gateway.proc.pid)))
        nft(
            "flush chain ip cut in\n"
            f"add rule ip cut in ip saddr {c.ip(follower)} ip daddr {c.ip(leader)} drop\n"
            f"add rule ip cut in ip saddr {c.ip(leader)} udp dport {{{ports}}} drop\n"
        )
    else:
        c.heal()
    sleep(8)
    say("since the stop:", gateway.show(stopped))
    silent = not gateway.since(stopped)
    c.heal()
    c.close()
    return silent


main(lambda: sum(once() for _ in range(3)))
