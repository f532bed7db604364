#!/usr/bin/env python3
"""On an endpoint that two shards command, a watchdog's stop is given up for good, in the name of an older command.

During a fade of the gateway, rig/1 (zone b) sends a safety `drive`. A second later the watchdog of rig/0 (zone a) lapses.
Zone b loses power, and its first node to return says "go safe" for the drive. The gateway hears that before zone a.
--control: zone b stays up.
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
    ports = "{" + ",".join(map(str, udp_ports(gateway.proc.pid))) + "}"
    sleep(0.5)
    c.cut_client(gateway)
    began = now()
    operator.must("rig/1", "urgent", {"then": "send @gate drive safety 200"})
    operator.must("rig/0", "beat", None, "control")
    sleep(1.5)
    if not CONTROL:
        c.kill(3, 4, 5)
        boot(c, 3)
    nft(
        "flush chain ip cut in\nadd rule ip cut in ip saddr 127.0.1.1-127.0.1.3 udp dport "
        + ports
        + " drop\n"
    )
    sleep(2)
    c.heal()
    if not CONTROL:
        boot(c, 4)
        boot(c, 5)
    sleep(5)
    say("the gateway:", gateway.show(began), "| rig/0:", operator.where("rig/0")["notes"])
    return "stop" not in gateway.since(began)


main(test, needs_lab=True)
