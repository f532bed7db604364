#!/usr/bin/env python3
"""Actors are appended as documented (stop all, edit, start all). One of four nodes has lost one segment file meanwhile,
which is a tolerated fault. --control leaves its disk alone; with `wiped` it is emptied instead."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *

CRANES = '\n[[actors]]\ntype = "crane"\ncount = 2\nequipment = true\nsets = ["quay"]\n\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'


def test():
    site = Site(nodes=4)
    site.set_entries(CRANES)
    site.up(0, 1, 2, 3)
    need(site.is_healthy(), "not healthy before the append")
    site.stop(0, 1, 2, 3)
    site.write("cluster.toml", CRANES, "a")
    site.show("check", "--shards")
    if "wiped" in sys.argv:
        shutil.rmtree(site.path("data/node-0"))
    elif not CONTROL:
        os.remove(site.path("data/node-0/planning/segment-7.log"))
    site.start(0, 1, 2, 3)
    is_ready = site.is_ready(0, 1, 2, 3, within=12)
    print("every node ready within 12 s:", is_ready)
    stop = site.show(
        "send", "quay", "stop", "--broadcast", "--priority", "safety", "--within", "1s", timeout=4
    )
    if not is_ready:
        site.show("status")
        site.kill(0)
        shutil.rmtree(site.path("data/node-0"))
        site.start(0)
        print("ready once that node's directory is emptied:", site.is_ready(0, 1, 2, 3, within=6))
    return not is_ready or stop.returncode != 0


main(test)
