#!/usr/bin/env python3
"""A backup is made under 0.4.0, which then moves the shard from node-0 to node-2 onto node-3 to node-5. The backup is restored
under this release, which delivers a stop and serves for seconds. node-3 to node-5 hold no seat. They are restarted, one by one,
with their disks from before the restore. The shard's own three nodes run on, with intact disks.

With `one`, only node-3 has its old disk. --control runs this release from the beginning."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *

ALL = range(6)


def test():
    new = ledger()
    site = Site(new if CONTROL else ledger_040(), nodes=3)
    site.set_entries('[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\n')
    site.write("rules.toml", "# No rules.\n")
    for n in (3, 4, 5):
        site.append_node(n)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def latch():
        ran = site.cli("inspect", "cell/0", "--json")
        return json.loads(ran.stdout)["latch"]["value"] if ran.returncode == 0 else None

    site.up(*ALL)
    site.stop(*ALL)
    copy("data", "backup")
    site.up(*ALL)
    for n in (0, 1, 2):
        site.must("replace", f"node-{n}", "--with", f"node-{n + 3}")
    site.stop(*ALL)
    copy("data", "later")

    copy("backup", "data")
    site.bin = new
    site.up(*ALL)
    site.must("send", "cell/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(3)
    stopped = latch()
    print("after the stop:", stopped)

    for n in (3,) if "one" in sys.argv else (3, 4, 5):
        site.stop(n)
        copy(f"later/node-{n}", f"data/node-{n}")
        site.start(n)
        time.sleep(1)
    site.is_healthy(8)
    site.show("status")
    now = latch()
    print("now:", now)
    return now != stopped


main(test)
