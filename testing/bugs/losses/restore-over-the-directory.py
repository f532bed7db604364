#!/usr/bin/env python3
"""Four nodes are backed up, all stopped. Then node-0 to node-2 are each drained and undrained once, so node-3 stands in for
crane/0's shard. All four copies are put back over the directories, as `cp -a` or `tar x` do it.
--control empties the directories first."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = Site(nodes=4)
    site.up(0, 1, 2, 3)
    need(site.safety("crane/0") == "delivered", "no stop")
    site.stop(0, 1, 2, 3)
    back_up(site, 0, 1, 2, 3)
    site.up(0, 1, 2, 3)
    need(site.safety("crane/0", "resume") == "delivered", "no resume")
    for n in range(3):
        site.must("drain", f"node-{n}")
        site.must("undrain", f"node-{n}")
    site.stop(0, 1, 2, 3)
    if CONTROL:
        put_back(site, 0, 1, 2, 3)
    else:
        sp.run("cp -a backup/. data", shell=True, cwd=site.dir, check=True)
    site.start(0, 1, 2, 3)
    time.sleep(3)
    if not all(map(site.alive, range(4))):
        print("refused:", *(site.read(f"log-{n}")[-300:] for n in range(4) if not site.alive(n)))
        return False
    if not serves(site, 10):
        site.show("status")
        print(site.warnings(0, 1, 2, 3)[-3:])
        site.show("go-on-without", "node-0", "--accept-loss", "--timeout", "10", lines=2)
        serves(site, 10)
    print("the latch was on in all three copies, and is now", latch := site.latch("crane/0"))
    return "true" not in latch


main(has_bug)
