#!/usr/bin/env python3
"""The only gateway is killed, so its machine cannot be braked. `status` must not exit with 0.

--fallback  The gateway runs, but cannot reach its fallback nodes. `status` must say so.
--control   No fault. The script then fails if `status` does.
"""

import sys

from common import *


def test():
    zones = ("quay",) * 3 + ("yard",) * 3
    c = Cluster(rigs(1, 'zone = "quay"') + MOTORS, TRIP, zones=zones)
    gateway = Gateway(c, "motor/0")
    sleep(2)
    before = c.status()["gateways"]
    if CONTROL:
        return command(c, "status").returncode != 0
    if flag("--fallback"):
        cut_from(c, gateway, 3, 4, 5)
        sleep(30)
        say(before, c.status()["gateways"])
        said = command(c, "status")
        return said.returncode == 0 and "fallback" not in said.stdout
    gateway.proc.kill()
    sleep(8)
    return command(c, "status").returncode == 0


main(test)
