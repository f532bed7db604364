#!/usr/bin/env python3
"""A lone replica tells a gateway to go safe for a delivered stop, and then hands it the same actor's older move.

One actor, its own endpoint, no trip. The gateway is in a fade. A safety turn, such as a resume, sends `drive`, and
300 ms later a stop is `delivered`. One node is dead, and the leader dies before it has heard its follower sync the
stop (a one-way cut times that). Then the fade ends. With --blackout all three die after the stop, and one is back first.
With --control the nodes stay up, and the stop comes last.
"""

import os
import random
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

BLACKOUT = "--blackout" in sys.argv


def once():
    c = Cluster(lab(), rigs(1) + MOTORS, "# none")
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    leader = int(json.loads(c.run("status", "--json").stdout)["shards"][0]["leader"][1:])
    follower, third = (leader + 1) % 3, (leader + 2) % 3
    sleep(1)
    c.cut_client(gateway)
    operator.must("rig/0", "resume", {"then": "send @motor/0 drive control 8000"})
    sleep(random.uniform(0.3, 0.4))
    if not CONTROL and not BLACKOUT:
        c.kill(third)
        c.cut(f"ip saddr {c.ip(follower)} ip daddr {c.ip(leader)}")
    stopped = now()
    operator.must("rig/0", "stop")
    if not CONTROL:
        c.kill(*([0, 1, 2] if BLACKOUT else [leader]))
    if not CONTROL and BLACKOUT:
        c.start(follower)
    sleep(random.uniform(0.5, 1))
    c.heal()
    sleep(2)
    if not CONTROL and BLACKOUT:
        c.start(leader)
        c.start(third)
        sleep(2)
    named = [
        (it["stands_for"] or {}).get("kind") for at, it in gateway.raw if at > stopped and "stands_for" in it
    ]
    say("since the stop:", gateway.show(stopped), "| go safe stood for:", named)
    moved = "drive" in gateway.since(stopped)[1:]
    c.close()
    return moved


main(lambda: sum(once() for _ in range(3 if BLACKOUT else 10)), needs_lab=True)
