#!/usr/bin/env python3
"""A backup is made, and the shards then move to three other nodes. The backup is restored, and serves. Later those three,
which hold no seat now, start with their disks from before the restore. They should join the history that serves, but one
often says for good that it has "different histories". It tries up to six times. --control gives them their present disks."""

import os
import sys

sys.path.insert(0, "testing/bugs/operator")
from lib import *

ALL, LATE = range(6), (3, 4, 5)


def test():
    site = Site(nodes=3)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target), ignore=shutil.ignore_patterns("reserve"))

    for n in LATE:
        site.append_node(n)
    site.up(*ALL)
    site.stop(*ALL)
    copy("data", "backup")
    site.up(*ALL)
    for new in LATE:
        site.must("replace", f"node-{new - 3}", "--with", f"node-{new}")
    site.stop(*ALL)
    copy("data", "later")

    copy("backup", "data")
    site.up(*ALL)
    time.sleep(11)  # Leaders tell their zone where they are for the first ten seconds.
    for attempt in range(6):
        site.stop(*LATE)
        for n in [] if CONTROL else LATE:
            copy(f"later/node-{n}", f"data/node-{n}")
        site.start(*LATE)
        time.sleep(3)
        if not site.is_healthy(within=20):
            print("attempt", attempt + 1, "said `is ready`:", site.is_ready(*LATE, within=0.1))
            return "different histories" in site.show("status").stdout
    return False


main(test)
