#!/usr/bin/env python3
"""Four nodes. After a backup, node-3 takes node-0's seats. The backup is restored, and a stop is delivered on node-0 to node-2.
After a power cut node-2 has its disk from before the restore, the only bad one. All four boot together, and
the shard waits for good. `status` blames two nodes with present disks, and `go-on-without node-2` is refused.

--control leaves node-2 its present disk."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *


def test():
    site = Site(nodes=3)
    site.append_node(3)

    def copy(source, target):
        shutil.rmtree(site.path(target), ignore_errors=True)
        shutil.copytree(site.path(source), site.path(target))

    def is_stopped():
        return json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]

    site.up(0, 1, 2, 3)
    site.stop(0, 1, 2, 3)
    copy("data", "backup")
    site.up(0, 1, 2, 3)
    site.must("drain", "node-0")
    site.stop(0, 1, 2, 3)
    copy("data/node-2", "later")

    copy("backup", "data")
    site.up(0, 1, 2, 3)
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(2)
    site.kill(0, 1, 2, 3)
    if not CONTROL:
        copy("later", "data/node-2")
    site.start(0, 1, 2, 3)
    if site.is_ready(0, 1, 2, 3, within=15):
        return not is_stopped()
    site.show("status")
    site.show("go-on-without", "node-2", "--accept-loss", "--timeout", "5")
    site.show("go-on-without", "node-3", "--accept-loss", "--timeout", "5")
    if site.is_ready(0, 1, 2, 3, within=3):
        print("crane/0 is still stopped:", is_stopped())
    return True


main(test)
