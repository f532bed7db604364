#!/usr/bin/env python3
"""A new zone of four, of which one machine is not there yet. docs/operations.md: "`go-on-without` overrides that".
--control lets the cluster run once with all four first."""

from lib import *


def test():
    site = Site(nodes=4)
    if CONTROL:
        site.up(0, 1, 2, 3)
        site.kill(0, 1, 2, 3)
    site.start(0, 1, 2)
    time.sleep(3)
    ran = site.show("go-on-without", "node-3", "--accept-loss", "--timeout", "20")
    site.show("status")
    return ran.returncode != 0 or not site.is_ready(0, 1, 2, within=5)


main(test)
