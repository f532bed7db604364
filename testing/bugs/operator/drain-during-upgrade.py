#!/usr/bin/env python3
"""One node has the new program. A drain of a node that leads one of its shards then never ends. --control upgrades none."""

from lib import *


def test():
    old, new = ledger("v1"), ledger("v2")
    site = Site(old, nodes=4)
    site.set_entries('[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\n')
    site.up(0, 1, 2, 3)
    site.stop(1)
    site.up(1, binary=old if CONTROL else new)
    need(site.is_healthy(), "not healthy")
    drained = site.show("drain", "node-0", "--timeout", "40")
    site.show("status")
    return drained.returncode != 0


main(test)
