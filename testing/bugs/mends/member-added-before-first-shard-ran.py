#!/usr/bin/env python3
"""A zone starts while the file's first shard is down, and its set is stopped. A member that an edit then adds drives.

The set's keeper has run on the first files, and knows of the stop.
--control   the first shard starts with the rest
--ran       the first shard has run on the first files too, but never together with the keeper
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

OFFICE, YARD = (0, 1, 2), (3, 4, 5)
yard = lambda members: changing("yard", members, more='kept_by = ["rig/1"]')


def test():
    entries = rigs(1, 'zone = "a"') + rigs(2, 'zone = "b"') + MOTORS + yard('"rig/1"')
    c = Cluster(entries, TRIP, zones="aaabbb", start=False)
    if "--ran" in sys.argv:
        for n in OFFICE:
            c.start(n)
        b = Button(c)
        b.until_delivered("rig/0", "urgent")
        b.proc.kill()
        c.down()
    for n in OFFICE + YARD if CONTROL else YARD:
        c.start(n)
    b = Button(c)
    for actor in ("rig/1", "rig/2"):
        b.until_delivered(actor, "urgent")
    sleep(1)
    need(b.reached("yard", "stop") == ["rig/1"], "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    c.edit("cluster.toml", yard('"rig/1"'), yard('"rig/1", "rig/2"'))
    for n in OFFICE + YARD:
        c.start(n)
    c.healthy()
    began = now()
    gateway, b = Gateway(c, "motor/2"), Button(c)
    sleep(3)
    b.do("rig/2", "drive 500", within=5000)
    sleep(0.5)
    b.joins("rig/0", "join yard")
    say("stopped:", {it: b.where(it)["stopped"] for it in ("rig/0", "rig/1", "rig/2")})
    need(b.where("rig/0")["stopped"], "a joiner is not stopped either")
    say("the added member's gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
