#!/usr/bin/env python3
"""As procedures/old-disk-and-absent-member.py, but node-0 runs for a moment at the restored cluster's start.

A backup is made while node-0 is out. Later node-0 is back and node-2 is out. All three copies are restored. node-0 and node-1
start, node-0 dies, and node-2 starts. The pair delivers a stop. After a power cut node-1 has its disk from before the restore,
the only bad one, and node-2 is the last to boot. --control gives node-1 its present disk; with `asleep`, node-0 stays down.
With `replaced`, a fourth node took node-2's seat in the history that was given up, so that history has no pair."""

import os
import sys

sys.path.insert(0, "testing/bugs/operator")
from lib import *

SPARE = [3] if "replaced" in sys.argv else []


def test():
    site = Site(nodes=3)
    for n in SPARE:
        site.append_node(n)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def is_stopped():
        return json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]

    def run_without(n):
        site.up(0, 1, 2, *SPARE)
        need(site.is_healthy(), "not healthy")
        if SPARE and n == 2:
            site.must("replace", "node-2", "--with", "node-3")
        site.kill(n)
        time.sleep(3)
        site.stop(*site.procs)

    run_without(0)
    copy("data", "backup")
    run_without(2)
    copy("data/node-1", "later")

    copy("backup", "data")
    site.start(1, *SPARE)
    if "asleep" not in sys.argv:
        site.start(0)
        time.sleep(2)
        site.kill(0)
    site.up(2)
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(2)
    need(is_stopped(), "not stopped")

    site.kill(1, 2, *SPARE)
    if not CONTROL:
        copy("later", "data/node-1")
    site.start(0, 1, *SPARE)
    time.sleep(3)
    site.start(2)
    if not site.is_ready(0, 1, 2, within=6):
        site.show("status")
        return False
    print("crane/0 is still stopped:", is_stopped())
    lines = [
        {"to": "crane/0", "kind": it, "message": {"container": "X"}, "within_ms": 500}
        for it in ("locked", "lift")
    ]
    print("lift:", site.send(*lines)[-1])
    return not is_stopped()


main(test)
