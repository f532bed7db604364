#!/usr/bin/env python3
"""No backup is used. In a zone of five, node-2 is cut off and voted out, with its disk intact. Then node-0 and node-1 lose their
disks, node-2 is back, and the operator runs `go-on-without --accept-loss`. A NEW stop is delivered after that, and the shard is
moved to node-2. With `restarted`, node-2 was dead instead of cut off.
--control loses the two disks before node-2 can be voted out."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = Site(
        ledger(),
        nodes=5,
        entries='\n[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\nnode = "node-0"\n',
    )
    site.write("rules.toml", "# No rules.\n")
    site.up(*range(5))
    for id in range(10):
        tell(site, "cell/0", "add", id=id)
    time.sleep(0.5)
    if "restarted" in MODES:
        site.kill(2)
    else:
        firewall(f"ip daddr {ip(2)} drop", f"ip saddr {ip(2)} drop")
    time.sleep(0 if CONTROL else 3.5)
    site.kill(0, 1)
    shutil.rmtree(site.data(0)), shutil.rmtree(site.data(1))
    firewall()
    site.start(0, 1, *([2] if "restarted" in MODES else []))
    time.sleep(3)
    site.show("status")
    site.show("go-on-without", "node-0", "--accept-loss", "--timeout", "15", lines=3)
    need(serves(site, 10), "it does not go on")
    left = state(site, "cell/0")["ids"]
    print("node-2's disk has ten delivered turns. The shard goes on with", left)
    need(site.safety("cell/0") == "delivered", "no stop")
    before = site.latch("cell/0")
    move = site.spawn("move", "cell/0", "--to", "node-2", "--timeout", "20")
    while move.poll() is None:
        site.send({"to": "cell/0", "kind": "locked", "message": {"key": "x"}, "within_ms": 1000})
    print("move:", move.returncode, move.lines)
    site.show("inspect", "cell/0")
    site.show("status")
    print(
        "node-2 runs:",
        site.alive(2),
        " latch after the new stop:",
        before,
        " latch now:",
        site.latch("cell/0"),
    )
    return site.latch("cell/0") != before or not site.alive(2) or left != list(range(10))


ledger()
main(has_bug)
