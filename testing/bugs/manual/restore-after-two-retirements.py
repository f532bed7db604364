#!/usr/bin/env python3
"""After a backup of three nodes, two of them are replaced and retired. The backup is restored as the manual says. The shards
wait for both retired nodes, and `go-on-without` says of each that no shard waits for it alone. --control retires only one."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *


def test():
    site = Site(nodes=3)
    site.up(0, 1, 2)
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(1)
    site.stop(0, 1, 2)
    shutil.copytree(site.path("data"), site.path("backup"))
    site.up(0, 1, 2)

    gone = [0] if CONTROL else [0, 1]
    for old in gone:
        site.append_node(old + 3)
        site.hup()
        site.up(old + 3)
        site.must("replace", f"node-{old}", "--with", f"node-{old + 3}")
        site.stop(old)
        site.mark_retired(old)
        site.hup()

    nodes = list(site.procs)
    site.stop(*nodes)
    shutil.rmtree(site.path("data"))
    shutil.copytree(site.path("backup"), site.path("data"))
    site.start(*nodes)
    time.sleep(2)
    site.show("status")
    site.show("node", "node-0", timeout=3)
    for old in gone * 2:
        site.show("go-on-without", f"node-{old}", "--accept-loss", "--timeout", "5")
    return not site.is_ready(*nodes, within=5)


main(test)
