#!/usr/bin/env python3
"""Actors are appended, and later a node is drained and retired, both as documented. Then a node comes back whose disk is from
before the append: it is in another zone, and was down for repair meanwhile. With `restore`, no node was away, and a backup from
before the append is restored on one node. --control drains the node, but does not retire it."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *

CRANES = '\n[[actors]]\ntype = "crane"\ncount = 2\nzone = "main"\nequipment = true\nsets = ["quay"]\n\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'


def test():
    site = Site(nodes=4)
    site.write("rules.toml", "# No rules.\n")
    site.set_entries(CRANES)
    for n in range(4, 8):
        site.append_node(n, 'zone = "south"\n')
    site.write("cluster.toml", CRANES.replace("main", "south"), "a")
    running, is_restore = list(range(8)), "restore" in sys.argv
    site.up(*running)
    need(site.is_healthy(), "not healthy at first")
    site.kill(7)
    if is_restore:
        shutil.copytree(site.path("data/node-7"), site.path("backup"))
    else:
        running.remove(7)
    time.sleep(2.5)

    site.stop(*range(7))
    site.write("cluster.toml", CRANES, "a")
    site.must("check")
    site.up(*running)
    site.must("drain", "node-3")
    if not CONTROL:
        site.stop(3)
        site.mark_retired(3)
        site.hup()
    site.must("send", "quay", "stop", "--broadcast", "--priority", "safety", "--within", "1s")

    if is_restore:
        site.stop(7)
        shutil.rmtree(site.path("data/node-7"))
        os.rename(site.path("backup"), site.path("data/node-7"))
    site.start(7)
    if site.is_ready(7, within=10):
        return False
    print("node-7 exits with", site.procs[7].poll())
    print(site.read("log-7")[-350:])
    return True


main(test)
