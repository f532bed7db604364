#!/usr/bin/env python3
"""Ordinary messages of 24 MB wait for their release. The cluster is stopped, `shard_memory_mib` is lowered to 16, and it is
started again. `status` is healthy, and every stop to that shard is refused. --control leaves the setting as it was."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *


def test():
    site = Site(nodes=3)
    site.up(0, 1, 2)
    need(site.is_healthy(), "not healthy")
    message = {"container": "A", "note": "x" * 60000}
    senders = [site.spawn("send", "--priority", "bulk") for _ in range(2)]
    for sender in senders:
        for _ in range(200):
            sender.say(
                {"to": "crane/0", "kind": "locked", "message": message, "release_ms": 3e6, "within_ms": 3.6e6}
            )
            time.sleep(0.005)
    time.sleep(2)
    waiting = json.loads(site.must("inspect", "crane/0", "--json").stdout)["waiting_count"]
    need(waiting > 300, f"only {waiting} wait")
    for sender in senders:
        sender.kill()
    site.stop(0, 1, 2)

    if not CONTROL:
        settings = "\n[settings]\nshard_memory_mib = 16\n\n[[node]]"
        site.write("cluster.toml", site.read("cluster.toml").replace("\n[[node]]", settings, 1))
    site.must("check")
    site.up(0, 1, 2)
    print("healthy:", site.is_healthy())
    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/operator.key")
    time.sleep(1)
    failed = 0
    for actor in ("crane/0", "carrier/1", "crane/0"):
        failed += site.show("send", actor, "stop", "--priority", "safety", "--within", "1s").returncode
        time.sleep(1.5)
    print("the gateway:", [it.get("event") for _, it in gateway.lines])
    print("the latch:", json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"])
    return failed > 0


main(test)
