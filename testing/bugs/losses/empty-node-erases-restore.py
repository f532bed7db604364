#!/usr/bin/env python3
"""Backup and restore as in docs/formats.md. Between the two, node-3 was added, and each of the three first nodes was drained and
undrained once. So node-3 has no copy to put back, and holds no replica. It comes up after the others have delivered a new stop;
with `together`, at the same time as they do. --control empties its directory at the restore."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = Site()
    site.up(0, 1, 2)
    if "together" in MODES:
        need(site.safety("crane/0") == "delivered", "no stop")
    site.stop(0, 1, 2)
    back_up(site, 0, 1, 2)
    site.up(0, 1, 2)
    add_node(site, 3)
    for n in range(3):
        site.must("drain", f"node-{n}")
        site.must("undrain", f"node-{n}")
    site.must("drain", "node-3")
    site.stop(0, 1, 2, 3)

    put_back(site, 0, 1, 2)
    if CONTROL:
        shutil.rmtree(site.data(3))
    if "together" in MODES:
        site.start(3, 0, 1, 2)
    else:
        site.up(0, 1, 2)
        need(site.safety("crane/0") == "delivered", "no stop")
        print("restored, and a new stop is delivered:", site.latch("crane/0"))
        site.start(3)
    time.sleep(3)
    if not serves(site, 10):
        site.show("status")
        # A shard that only waits for that node has lost nothing yet.
        site.kill(3)
        site.stop(0, 1, 2)
        shutil.rmtree(site.data(3))
        site.start(0, 1, 2, 3)
        print("node-3 is emptied, and all are restarted")
        if not serves(site, 10):
            site.show("go-on-without", "node-0", "--accept-loss", "--timeout", "10", lines=3)
            serves(site, 10)
    latch = site.latch("crane/0")
    outcome = lift(site)
    print("latch now:", latch, " a lift, with no resume:", outcome)
    return "true" not in latch or outcome == "delivered"


main(has_bug)
