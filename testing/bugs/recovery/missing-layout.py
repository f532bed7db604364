#!/usr/bin/env python3
"""`layout.txt` is missing from directories that have data, and the `count` of the cluster file's first entry is raised.
--control leaves the file there. With `shapes`, `shapes.txt` is missing and a latch's type has changed."""

import sys

sys.dont_write_bytecode = True
from rig import *

CRANE = '\n[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nnode = "node-%d"\n'
HOIST = '\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'


def has_bug():
    shapes = "shapes" in sys.argv
    site = Site(lab(), entries=CRANE % 0 + CRANE % 1 + HOIST).up(0, 1, 2)
    need(site.safety("crane/1") == "delivered", "no stop")
    before = [site.latch(f"crane/{n}") for n in (0, 1)]
    site.stop(0, 1, 2)
    for n in range(0 if CONTROL else 3):
        (site.data(n) / ("shapes.txt" if shapes else "layout.txt")).unlink()
    if not shapes:
        site.write(
            "cluster.toml", site.head + (CRANE % 0).replace("count = 1", "count = 2") + CRANE % 1 + HOIST
        )
    site.start(0, 1, 2, env={"OTHER_LATCH": "1"} if shapes else {})
    if not site.ready(0, 1, 2, within=8):
        time.sleep(0.3)
        print("refused:", " ".join(site.read("log-0").split("×")[-1].split())[:200])
        return False
    site.show("status")
    after = [site.latch(f"crane/{n}") for n in (0, 1)]
    print(
        "latches of crane/0 and crane/1:",
        before,
        " now:",
        after,
        "" if shapes else " crane/2: " + site.latch("crane/2"),
    )
    return before != after


main(has_bug, needs_lab=True)
