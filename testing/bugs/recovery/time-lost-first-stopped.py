#!/usr/bin/env python3
"""All nodes get a SIGTERM, n2 2.5 s before the others. Only the hosts of n0 and n1 reboot, and n2 starts first. An
accepted message has time left.

--late      an actor has sent it, and n2 starts 2 s after the other two, well before its release
--dead      n2 died before the message was sent
--control   n2 stops last, and starts first
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

IS_LATE, IS_DEAD = (it in sys.argv and not CONTROL for it in ("--late", "--dead"))


def test():
    c = Cluster(rigs(2))
    sender, inspect = Button(c), lambda: json.loads(c.run("inspect", "rig/0", "--json").stdout)
    if IS_DEAD:
        for _ in range(2):
            sleep(1.2)
            sender.do("rig/0", "")
        c.kill(2)
        sleep(5)
    began = now()
    if "--late" in sys.argv:
        sender.do("rig/1", "send rig/0 plain control 16000 10000 | count held")
    else:
        sender.post("rig/0", "plain", {"then": "count held"}, "normal", 16_000, release_ms=10_000)
    wait_for("waiting message", lambda: inspect()["waiting_count"], 5)
    sender.proc.kill()
    first, last = ((0, 1), (2,)) if CONTROL else ((2,), (0, 1))
    c.term(*first)
    sleep(2.5)
    c.term(*last)
    c.boot(0, 1)
    first, last = ((0, 1), (2,)) if IS_LATE else ((2,), (0, 1))
    c.start(*first)
    sleep(2 if IS_LATE else 0.5)
    c.start(*last)
    c.healthy()
    need(now() < began + 14, "the nodes came back too late for the message")
    wait_for("outcome", lambda: not inspect()["waiting_count"], 25)
    return "held" not in Button(c).where("rig/0")["counts"]


main(test)
