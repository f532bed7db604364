#!/usr/bin/env python3
"""After a backup, node-0 is replaced by an added node and retired, as documented. Then the backup is restored on node-1 and node-2,
and the added node is emptied. --control only stops node-0, and does not mark it as retired."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = Site()
    site.up(0, 1, 2)
    need(site.safety("crane/0") == "delivered", "no stop")
    site.stop(0, 1, 2)
    back_up(site, 0, 1, 2)
    site.up(0, 1, 2)
    add_node(site, 3)
    site.must("replace", "node-0", "--with", "node-3")
    site.stop(0)
    if not CONTROL:
        site.edit('name = "node-0"\n', 'name = "node-0"\nretired = true\n')
        site.hup()
    site.stop(1, 2, 3)
    put_back(site, 1, 2)
    shutil.rmtree(site.data(3))
    site.start(1, 2, 3)
    if not site.ready(1, 2, within=8):
        site.show("status")
        site.show("go-on-without", "node-0", "--accept-loss", "--timeout", "15", lines=3)
    return not site.ready(1, 2, within=10) or "true" not in site.latch("crane/0")


main(has_bug)
