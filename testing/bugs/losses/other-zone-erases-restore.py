#!/usr/bin/env python3
"""A southern actor sends to a northern one. All nodes are stopped and backed up. Later each northern node is down for 3 s in turn,
as for a reboot. Then the north alone is restored, while the south runs on. No southern node has ever held a northern replica.
--control restarts the south too, on the data that it has."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = TwoZones()
    need(site.safety("cell/0") == "delivered", "no stop")
    tell(site, "cell/2", "fwd", id=0, to="cell/0", release_ms=0, within_ms=1000)
    time.sleep(0.5)
    site.stop(*range(6))
    back_up(site, *range(6))
    site.up(*range(6))
    for n in range(3):
        site.stop(n)
        time.sleep(3)
        site.up(n)
        need(serves(site, 10), "it does not serve")
    tell(site, "cell/2", "fwd", id=1, to="cell/0", release_ms=0, within_ms=1000)
    nodes = range(6 if CONTROL else 3)
    site.stop(*nodes)
    put_back(site, 0, 1, 2)
    site.start(*nodes)
    site.ready(*nodes, within=10)
    tell(site, "cell/2", "fwd", id=2, to="cell/0", release_ms=0, within_ms=1000)
    time.sleep(3)
    if not serves(site, 10):
        site.show("status")
        site.stop(*range(6))
        site.start(*range(6))
        print("all are restarted")
        if not serves(site, 10):
            site.show("go-on-without", "node-0", "--accept-loss", "--timeout", "10", lines=2)
            serves(site, 10)
    print("the latch was on in all three copies, and is now", latch := site.latch("cell/0"))
    return "true" not in latch


ledger()
main(has_bug)
