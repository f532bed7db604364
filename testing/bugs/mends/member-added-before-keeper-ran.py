#!/usr/bin/env python3
"""A set is stopped before its keeper's zone has ever started. A member that an edit then adds drives.

--control   the keeper's zone starts with the rest
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

YARD, OFFICE = (0, 1, 2), (3, 4, 5)
yard = lambda members: changing("yard", members, more='kept_by = ["rig/2"]')


def test():
    entries = rigs(2, 'zone = "a"') + rigs(1, 'zone = "b"') + MOTORS + yard('"rig/0"')
    c = Cluster(entries, TRIP, zones="aaabbb", start=False)
    for n in YARD + OFFICE if CONTROL else YARD:
        c.start(n)
    b = Button(c)
    b.until_delivered("rig/0", "urgent")
    sleep(1)
    need("rig/0" in b.reached("yard", "stop"), "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    c.edit("cluster.toml", yard('"rig/0"'), yard('"rig/0", "rig/1"'))
    for n in YARD + OFFICE:
        c.start(n)
    c.healthy()
    began = now()
    gateway, b = Gateway(c, "motor/1"), Button(c)
    sleep(3)
    b.do("rig/1", "drive 500", within=5000)
    sleep(0.5)
    say("the added member's gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
