#!/usr/bin/env python3
"""Nodes keep handing out the layout that they started with. A node is added with SIGHUP and later dies; then it is
retired with SIGHUP. `status --cluster tidegate://..` is wrong both times. --control restarts each node after each SIGHUP."""

from lib import *


def test():
    site = Site(nodes=4)
    seeds = [
        "--cluster",
        f"tidegate://127.0.0.1:{site.port},127.0.0.1:{site.port + 3}",
        "--key",
        "keys/operator.key",
    ]

    def reload():
        site.hup()
        for n in list(site.procs) if CONTROL else []:
            site.stop(n)
            site.up(n)

    site.up(0, 1, 2, 3)
    site.append_node(4)
    reload()
    site.up(4)
    need(site.is_healthy(), "not healthy")
    wrong = site.show("drain", "node-4", *seeds).returncode != 0
    site.must("undrain", "node-4")
    site.kill(4)
    print("--- the added node is dead")
    need(site.show("status").returncode == 1, "status with the file misses the dead node")
    wrong |= site.show("status", *seeds).returncode == 0

    site.must("drain", "node-4")
    site.mark_retired(4)
    site.append_node(5)
    reload()
    site.up(5)
    site.must("replace", "node-3", "--with", "node-5")
    site.stop(3)
    site.mark_retired(3)
    reload()
    print("--- node-5 has replaced node-3; node-3 and node-4 are retired")
    need(site.is_healthy(), "not healthy with the file")
    wrong |= site.show("status", *seeds).returncode != 0
    return wrong


main(test)
