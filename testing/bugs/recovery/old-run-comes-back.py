#!/usr/bin/env python3
"""node-1 is moved to a new machine by its host name, and its process on the old machine is left running. Later, with node-2
cut off, a stop is delivered. Then node-0 and the new machine fail, node-2 is back, and the name is pointed at the old
machine again. --control restarts the old machine's process first, with the same old disk."""

import sys

sys.dont_write_bytecode = True
from rig import *

OLD, NEW = ip(1), ip(9)


def has_bug():
    site = Site()
    point = lambda address: site.write("hosts", f"127.0.0.1 localhost\n{address} edge-1\n")
    point(OLD)
    sp.run(
        ["mount", "--bind", site.dir / "hosts", "/etc/hosts"], check=True
    )  # In this namespace only, for the clients.
    site.edit(f"{OLD}:", "edge-1:")
    site.up(0, 1, 2)
    need(site.healthy(), "not healthy")
    point(NEW)
    site.up("new", name="node-1", args=["--data", "data/new"])
    need(site.healthy(), "not healthy after the move")
    time.sleep(1)
    print("node-1 has moved, and `status` exits with 0")

    firewall(f"ip daddr {ip(2)} drop", f"ip saddr {ip(2)} drop")
    time.sleep(0.2)
    need(site.safety("crane/0") == "delivered", "no stop")
    before = site.latch("crane/0")
    site.kill(0, "new")
    if CONTROL:
        site.kill(1)
    point(OLD)
    if CONTROL:
        site.start(1)
    firewall()
    lift = [
        {"to": "crane/0", "kind": kind, "message": {"container": "X"}, "within_ms": 500}
        for kind in ("locked", "lift")
    ]
    until(lambda: word(site.send(lift[0])[0]) == "delivered", 10)
    outcome = word(site.send(*lift)[-1])
    print("the stop was delivered. A lift, with no resume:", outcome)
    site.show("inspect", "crane/0")
    site.start(0)
    site.ready(0, within=10)
    site.healthy(within=5)
    site.show("status")
    print("node-0 is back and", "runs" if site.alive(0) else "has ended: " + site.read("log-0")[-300:])
    print("latch after the stop:", before, " latch now:", site.latch("crane/0"))
    return outcome == "delivered" or site.latch("crane/0") != before


main(has_bug)
