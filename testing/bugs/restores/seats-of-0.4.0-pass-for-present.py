#!/usr/bin/env python3
"""A backup is made under 0.4.0, which goes on and changes seats. The backup is restored under this release, which delivers a stop.

(default)   node-3 has stood in since the restore, and left again. node-4 and node-5 are restarted with their later disks
asleep      node-0 is out at the backup, and node-2 later. After a power cut node-1 has its later disk, and node-2 boots last
--control   runs this release from the beginning"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *

ASLEEP = "asleep" in sys.argv
ALL = range(3 if ASLEEP else 6)


def test():
    new = ledger()
    site = Site(new if CONTROL else ledger_040(), nodes=3)
    site.set_entries('[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\n')
    site.write("rules.toml", "# No rules.\n")
    for n in ALL[3:]:
        site.append_node(n)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def latch():
        ran = site.cli("inspect", "cell/0", "--json", timeout=10)
        return json.loads(ran.stdout)["latch"]["value"] if ran.returncode == 0 else None

    def run(tag, missing, swaps):
        site.up(*ALL)
        need(site.is_healthy(), "not healthy")
        if ASLEEP:
            site.kill(missing)
            time.sleep(3)
        else:
            for old, successor in swaps:
                site.must("replace", f"node-{old}", "--with", f"node-{successor}")
        site.stop(*site.procs)
        copy("data", tag)

    run("backup", 0, [])
    run("later", 2, [(0, 3), (1, 4), (2, 5)])
    copy("backup", "data")
    site.bin = new
    if ASLEEP:
        site.start(0, 1)
        time.sleep(2)
        site.kill(0)
        site.up(2)
    else:
        site.up(*ALL)
        site.must("replace", "node-0", "--with", "node-3")
        site.must("replace", "node-3", "--with", "node-0")
    site.must("send", "cell/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(2)
    stopped = latch()
    print("after the stop:", stopped)

    if ASLEEP:
        site.kill(1, 2)
        copy("later/node-1", "data/node-1")
        site.start(0, 1)
        if not site.is_ready(0, 1, within=4):
            site.start(2)
            time.sleep(2)
            site.show("go-on-without", "node-1", "--accept-loss", "--timeout", "10")
    else:
        site.kill(4, 5)
        for n in (4, 5):
            copy(f"later/node-{n}", f"data/node-{n}")
        site.start(4, 5)
        time.sleep(3)
        site.is_healthy(8)
    site.show("status")
    now = latch()
    print("now:", now)
    return now != stopped


main(test)
