#!/usr/bin/env python3
"""A backup is made while node-1 is out. Later node-3 and node-4 replace node-0 and node-1. All five copies are restored, node-1
stays down, and the pair (0, 2) delivers a stop and serves on. After a power cut node-3 and node-4, which hold no seat, have their
disks from before the restore, and node-0 is the last to boot. No member's disk is bad.
With `empty`, no member is ever out, and node-1 has an empty disk after the power cut.
--control leaves node-3 and node-4 their present disks."""

import os
import sys

sys.path.insert(0, "testing/bugs/operator")
from lib import *

ALL = range(5)
EMPTY = "empty" in sys.argv


def test():
    site = Site(nodes=3)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target), ignore=shutil.ignore_patterns("reserve"))

    def is_stopped():
        return json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]

    site.append_node(3)
    site.append_node(4)
    site.up(*ALL)
    need(site.is_healthy(), "not healthy")
    if not EMPTY:
        site.kill(1)
        time.sleep(3)
    site.stop(*site.procs)
    copy("data", "backup")

    site.up(*ALL)
    site.must("replace", "node-0", "--with", "node-3")
    site.must("replace", "node-1", "--with", "node-4")
    site.stop(*ALL)
    copy("data", "later")

    copy("backup", "data")
    site.up(*(ALL if EMPTY else (0, 2, 3, 4)))
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(3)
    need(is_stopped(), "not stopped")

    site.kill(*site.procs)
    if EMPTY:
        shutil.rmtree(site.path("data/node-1"))
    for n in [] if CONTROL else [3, 4]:
        copy(f"later/node-{n}", f"data/node-{n}")
    site.start(2, 3, 4)
    time.sleep(1)
    site.start(1)
    time.sleep(3)
    site.start(0)
    is_ready = site.is_ready(*ALL, within=8)
    time.sleep(2)
    site.show("status")
    if not is_ready and site.cli("inspect", "crane/0").returncode != 0:
        return False
    print("crane/0 is still stopped:", is_stopped())
    lines = [
        {"to": "crane/0", "kind": it, "message": {"container": "X"}, "within_ms": 500}
        for it in ("locked", "lift")
    ]
    print("lift:", site.send(*lines)[-1])
    return not is_stopped()


main(test)
