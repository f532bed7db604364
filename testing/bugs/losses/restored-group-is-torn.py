#!/usr/bin/env python3
"""Six nodes are backed up one by one while the cluster runs. Between the copies of the two zones, cell/0 sends group 1 to cell/2
and cell/1, to be released in 20 s. After the restore it sends a new group 2 to the same two. With `delivered`, both groups
name cell/1 first. --control sends no group 1."""

import sys

sys.dont_write_bytecode = True
from common import *


def has_bug():
    site = TwoZones()
    a, b = ("cell/1", "cell/2") if "delivered" in MODES else ("cell/2", "cell/1")
    site.copy_one_by_one(0, 1, 2)
    began = time.time()
    if not CONTROL:
        tell(site, "cell/0", "pair", id=1, a=a, b=b, release_ms=20_000, within_ms=40_000)
    time.sleep(0.5)
    site.copy_one_by_one(3, 4, 5)
    site.restore()
    need(time.time() < began + 18, "the steps took too long")
    tell(
        site,
        "cell/0",
        "pair",
        id=2,
        a=a,
        b=b,
        release_ms=int((began + 20 - time.time()) * 1000),
        within_ms=40_000,
    )
    ran = lambda: [2 in state(site, it)["ids"] for it in ("cell/1", "cell/2")]
    until(lambda: any(ran()), 45)
    time.sleep(2)
    for it in ("cell/0", "cell/1", "cell/2"):
        print(it, state(site, it))
    told = " ".join(state(site, "cell/0")["reports"])
    return (
        any(ran()) != all(ran()) or "Refused" in told and any(ran()) or "Delivered" in told and not all(ran())
    )


ledger()
main(has_bug)
