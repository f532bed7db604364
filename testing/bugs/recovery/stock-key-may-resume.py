#!/usr/bin/env python3
"""The rules say `resume = "clear"`. The stock command issues a stop button's key, with the defaults, from the same files.
--control issues it with the node binary."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    site = Site(lab()).up(0, 1, 2)
    issued = site.show(
        "key",
        "issue",
        "button",
        "--priority",
        "safety",
        "--target",
        "crane",
        binary=None if CONTROL else TIDEGATE,
    )
    if issued.returncode:
        return False
    key = ["--key", "keys/button.key"]
    need(site.safety("crane/0", "stop", key) == "delivered", "no stop")
    time.sleep(0.1)
    outcome = site.safety("crane/0", "clear", key)
    print("its resume:", outcome, " the latch:", site.latch("crane/0"))
    return outcome == "delivered"


main(has_bug, needs_lab=True)
