#!/usr/bin/env python3
"""A node is drained and retired as documented. Later, actors are appended as documented. --control only drains it.
With `unchecked`, nobody runs `check` first."""

from lib import *


def test():
    site = Site(nodes=4)
    site.set_entries(
        '[[actors]]\ntype = "crane"\ncount = 2\nequipment = true\nsets = ["quay"]\n\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'
    )
    site.up(0, 1, 2, 3)
    site.must("drain", "node-3")
    running = [0, 1, 2, 3]
    if not CONTROL:
        site.stop(running.pop())
        site.mark_retired(3)
        site.hup()
    need(site.is_healthy(), "not healthy before the append")

    site.stop(*running)
    site.write(
        "cluster.toml",
        '\n[[actors]]\ntype = "crane"\ncount = 2\nequipment = true\nsets = ["quay"]\n\n[[endpoint]]\nname = "hoist"\neach = "crane"\n',
        "a",
    )
    if "unchecked" not in sys.argv and site.show("check", "--shards").returncode != 0:
        need(not CONTROL, "check refuses the file")
        return False
    site.start(*running)
    is_ready = site.is_ready(*running, within=40)
    print("every node ready within 40 s:", is_ready)
    stop = site.show(
        "send", "quay", "stop", "--broadcast", "--priority", "safety", "--within", "1s", timeout=10
    )
    if not is_ready:
        site.show("status")
        site.show("go-on-without", "node-3", "--accept-loss", "--timeout", "5")
        site.show("node", "node-3", timeout=5)
    return not is_ready or stop.returncode != 0


main(test)
