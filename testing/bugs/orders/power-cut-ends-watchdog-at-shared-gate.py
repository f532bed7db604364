#!/usr/bin/env python3
"""On an endpoint that two shards command, a power cut ends a watchdog's stop for good, in the name of an older command.

rig/1 (zone b) sends a safety `drive`, which is handed over. 3 s later rig/0 (zone a) has its first heartbeat, and zone a's
hosts then reboot. The watchdog's stop becomes "go safe", and is never tried again.
--control: zone a's nodes are killed and started, but their hosts do not boot.
"""

import os
import sys
import uuid

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

RULE = """[[synchronizer]]
name = "watchdog"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "1s"
otherwise = { send = "stop", to = "gate", deadline = "100ms", priority = "safety" }
"""


def boot(c, n):
    """Starts a node that sees a new boot id."""
    open(f"{c.dir}/boot", "w").write(f"{uuid.uuid4()}\n")
    mount = 'mount --bind boot /proc/sys/kernel/random/boot_id && exec "$@"'
    log = open(f"{c.dir}/n{n}.log", "a")
    c.nodes[n] = c.spawn(
        ["node", f"n{n}"], ["unshare", "-m", "sh", "-c", mount, "sh"], stdout=log, stderr=log
    )


def test():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
    c = Cluster(lab(), entries, RULE, zones="aaabbb")
    gateway, operator = Gateway(c, "gate"), Button(c)
    sleep(0.5)
    began = now()
    operator.must("rig/1", "urgent", {"then": "send @gate drive safety 200"})
    sleep(3)
    operator.must("rig/0", "beat", None, "control")
    c.kill(0, 1, 2)
    sleep(1.5)
    for n in range(3):
        c.start(n) if CONTROL else boot(c, n)
    sleep(5)
    say("the gateway:", gateway.show(began), "| rig/0:", operator.where("rig/0")["notes"])
    return "stop" not in gateway.since(began)


main(test, needs_lab=True)
