#!/usr/bin/env python3
"""The first three nodes are replaced and retired. Later the cluster is stopped, and the three that run are given a `zone`, which
`check` and the nodes accept. `status` is healthy, but no stop button or gateway can connect. --control changes no zone.
With `anew` the first three are only drained. They have empty disks at that start, and come first: a delivered stop is lost.
If the three refuse the file, it is put right, and all must then work."""

import os
import sys

sys.path.insert(0, "testing/bugs/operator")
from lib import *

ANEW = "anew" in sys.argv


def is_stopped(site):
    return json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]


def start_successors(site, good):
    site.start(3, 4, 5)
    if site.is_ready(3, 4, 5):
        return
    time.sleep(1)
    need(all("split a zone" in site.read(f"log-{n}") for n in (3, 4, 5)), "not ready")
    print("the file is refused")
    running = [n for n in site.procs if n < 3]
    site.stop(*site.procs)
    site.write("cluster.toml", good)
    site.start(*running)
    time.sleep(3)
    site.up(3, 4, 5)


def starts_anew(site, good):
    for old in range(3):
        shutil.rmtree(site.path(f"data/node-{old}"))
    site.start(0, 1, 2)
    time.sleep(3)
    if site.cli("inspect", "crane/0").returncode == 0 and not is_stopped(site):
        return True
    start_successors(site, good)
    time.sleep(3)
    site.show("status")
    lines = [
        {"to": "crane/0", "kind": it, "message": {"container": "X"}, "within_ms": 500}
        for it in ("locked", "lift")
    ]
    print("crane/0 is still stopped:", is_stopped(site), "\nlift:", site.send(*lines)[-1])
    return not is_stopped(site)


def test():
    site = Site(nodes=3)
    site.must("key", "issue", "button", "--priority", "safety", "--target", "quay", "--kind", "stop")
    site.must("key", "issue", "gateway", "--endpoint", "hoist/0")
    site.up(0, 1, 2)
    for old in range(3):
        site.append_node(old + 3)
        site.hup()
        site.up(old + 3)
        site.must("replace", f"node-{old}", "--with", f"node-{old + 3}")
        site.stop(old)
        if not ANEW:
            site.mark_retired(old)
            site.hup()

    if ANEW:
        site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    site.stop(3, 4, 5)
    good = site.read("cluster.toml")
    for n in [] if CONTROL else [3, 4, 5]:
        name = f'name = "node-{n}"\n'
        site.write("cluster.toml", site.read("cluster.toml").replace(name, name + 'zone = "north"\n'))
    site.must("check")
    if ANEW:
        return starts_anew(site, good)
    start_successors(site, good)
    print("healthy:", site.is_healthy())

    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/gateway.key")
    time.sleep(8)
    print("the gateway:", [it for _, it in gateway.lines])
    stop = ("quay", "stop", "--broadcast", "--priority", "safety", "--within", "3s")
    site.show("send", *stop, "--key", "keys/button.key", timeout=20)
    print("crane/0 is stopped:", is_stopped(site))
    return not is_stopped(site) or not any(it.get("event") == "attached" for _, it in gateway.lines)


main(test)
