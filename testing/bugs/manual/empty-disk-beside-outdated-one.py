#!/usr/bin/env python3
"""A stop counts on node-0 and node-1. After a blackout node-0 is down, and node-1 has an old copy of its disk, the only bad one,
which it knows to be outdated. `status` says of node-0 that "an empty disk will do". With one, the shard stays down and the
stop is gone. --control leaves node-1 its disk."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *


def test():
    site = Site(nodes=3)
    site.up(0, 1, 2)
    site.stop(1)
    shutil.copytree(site.path("data/node-1"), site.path("old"))
    for _ in range(2):  # It is voted out and seated again.
        time.sleep(3)
        site.up(1)
        need(site.is_healthy(), "not healthy")
        site.stop(1)
    site.up(1)
    need(site.is_healthy(), "not healthy")

    site.kill(2)
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    site.kill(0, 1)
    if not CONTROL:
        shutil.rmtree(site.path("data/node-1"))
        shutil.copytree(site.path("old"), site.path("data/node-1"))
    site.start(1, 2)
    time.sleep(2)
    if "an empty disk will do" not in site.show("status").stdout:
        return False

    shutil.rmtree(site.path("data/node-0"))
    site.start(0)
    serves = site.is_ready(0, 1, 2, within=5)
    if not serves:
        site.show("status")
        site.must("go-on-without", "node-0", "--accept-loss", "--timeout", "10")
    is_stopped = json.loads(site.must("inspect", "crane/0", "--json").stdout)["latch"]["value"]["on"]
    print(f"serves unaided: {serves}; crane/0 is still stopped: {is_stopped}")
    return not (serves and is_stopped)


main(test)
