#!/usr/bin/env python3
"""Six nodes are backed up one by one while the cluster runs. Between the copies of the two zones, cell/0 sends cell/2 a message.
After the restore it sends a group to cell/2 and cell/1, with an hour to run, and is told that it is refused. Then it sends cell/1
five plain messages, each with a second to run. --control sends nothing between the copies.

With `decided`, eight such groups are delivered between the copies. After the restore a plain message meets the used numbers first, and
then seven new groups are sent, of which none is refused."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = TwoZones()
    site.copy_one_by_one(0, 1, 2)
    plain = lambda id: tell(site, "cell/0", "fwd", id=id, to="cell/2", release_ms=0, within_ms=3_600_000)
    group = lambda id: tell(
        site, "cell/0", "pair", id=id, a="cell/2", b="cell/1", release_ms=0, within_ms=3_600_000
    )
    if not CONTROL:
        [group(100 + it) for it in range(8)] if "decided" in MODES else plain(1)
    time.sleep(1)
    site.copy_one_by_one(3, 4, 5)
    site.restore()
    if "decided" in MODES:
        plain(2)
        time.sleep(1)
    for id in range(3, 10 if "decided" in MODES else 4):
        group(id)
    time.sleep(2)
    for id in range(10, 15):
        tell(site, "cell/0", "fwd", id=id, to="cell/1", release_ms=0, within_ms=1000)
        time.sleep(1.5)
    print("cell/0 was told:", *state(site, "cell/0")["reports"], sep="\n    ")
    site.show("inspect", "cell/1")
    site.show("status")
    return not set(range(10, 15)) <= set(state(site, "cell/1")["ids"])


ledger()
main(has_bug)
