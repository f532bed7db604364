#!/usr/bin/env python3
"""A pair's shards wait for a choice between two histories, on a faultless network. `status` must not blame the network, and
giving up the wrong disk must bring the present history back. --control gives the node its present disk."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *


def test():
    site = Site(nodes=3)
    copy = lambda a, b: (
        shutil.rmtree(site.path(b), ignore_errors=True),
        shutil.copytree(site.path(a), site.path(b)),
    )
    safety = lambda kind: site.must("send", "crane/0", kind, "--priority", "safety", "--within", "1s")
    site.up(0, 1, 2)
    site.stop(0, 1, 2)
    copy("data", "backup")
    site.up(0, 1, 2)
    site.stop(0, 1, 2)
    copy("data/node-1", "later")
    copy("backup", "data")
    site.up(0, 1, 2)
    site.kill(0)
    time.sleep(3)
    safety("stop")
    site.kill(1, 2)
    if not CONTROL:
        copy("later", "data/node-1")
    site.start(0, 1, 2)
    time.sleep(8)
    blames = "link_silent" in site.show("status").stdout
    site.show("go-on-without", "node-1", "--accept-loss", "--timeout", "6")
    is_ready = site.is_ready(0, 1, 2, within=6)
    is_stopped = (
        is_ready and json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]
    )
    print("blames the network:", blames, " ready:", is_ready, " still stopped:", is_stopped)
    is_ready or site.show("status")
    return blames or not is_stopped


main(test)
