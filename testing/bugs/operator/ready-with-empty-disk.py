#!/usr/bin/env python3
"""Two nodes were added and have replaced two old ones. Their machines are then reinstalled one at a time: stop, empty
directory, start, wait for `is ready`. --control does the same to nodes that the cluster file gave those seats."""

from lib import *


def test():
    site = Site(ledger("v1"))
    site.set_entries('[[actors]]\ntype = "desk"\ncount = 30\nnode = "node-0"\n')
    site.up(0, 1, 2)
    two = [0, 1]
    if not CONTROL:
        two = [3, 4]
        for new in two:
            site.append_node(new)
            site.hup()
            site.up(new)
            site.must("replace", f"node-{new - 3}", "--with", f"node-{new}")
    need(site.is_healthy(), "not healthy")
    for n in range(1, 30):  # About 30 MB in all, so that a copy takes a moment.
        site.send({"to": f"desk/{n}", "kind": "fill", "message": {"count": 100_000}, "within_ms": 5000})
    need(
        site.send({"to": "desk/0", "kind": "add", "message": {"id": 1}, "within_ms": 1000})[0].get("outcome")
        == "delivered",
        "no add",
    )
    for n in two:
        site.stop(n)
        shutil.rmtree(site.path(f"data/node-{n}"))
        site.start(n)
        while "is ready" not in site.read(f"out-{n}"):
            need(site.procs[n].poll() is None, "it has exited")
            time.sleep(0.001)
        print(
            f"node-{n} is ready; it has recovered a shard:",
            'event="recovered"' in site.read(f"log-{n}").split("handing over")[-1],
        )
    is_healthy = site.is_healthy(within=10)
    site.show("status")
    print(site.dump("desk/0", timeout=10))
    return not is_healthy


main(test)
