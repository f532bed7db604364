#!/usr/bin/env python3
"""A backup is made while node-0 is out. Later node-0 is back and node-2 is out. All three copies are restored, but node-0 stays
down, and the pair delivers a stop. After a power cut node-1 comes up with its disk from before the restore, the only bad one,
and node-2 is the last to boot. --control gives node-1 its present disk; with `together`, node-2 is not late."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *


def test():
    site = Site(nodes=3)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def is_stopped():
        return json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]

    def run_without(n):
        site.up(0, 1, 2)
        need(site.is_healthy(), "not healthy")
        site.kill(n)
        time.sleep(3)
        site.stop(*site.procs)

    run_without(0)
    copy("data", "backup")
    run_without(2)
    copy("data/node-1", "later")

    copy("backup", "data")
    site.up(1, 2)
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(2)
    need(is_stopped(), "not stopped")

    site.kill(1, 2)
    if not CONTROL:
        copy("later", "data/node-1")
    site.start(0, 1)
    time.sleep(0 if "together" in sys.argv else 3)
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
