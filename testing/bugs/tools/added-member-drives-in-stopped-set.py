#!/usr/bin/env python3
"""A zone is still stopped, since one member has missed its resume. An actor that is added to `members` drives in it.

(default)   the zone's resume is superseded at rig/1
--control   the zone has had no resume
--joiner    as by default, but the actor calls `join`, and is rightly stopped
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *


def test():
    joins = "--joiner" in sys.argv
    yard = lambda members: changing("yard", members, more='kept_by = ["rig/0"]')
    c = Cluster(rigs(3) + MOTORS + yard('"rig/0", "rig/1"'), TRIP)
    b = Button(c)
    need(b.reached("yard", "stop") == ["rig/0", "rig/1"], "the stop failed")
    sleep(1)
    b.must("rig/1", "stop")
    if not CONTROL:
        reports = b.send("yard", "resume", how="broadcast", within=2000, backdate_ms=500)
        need([it["outcome"] for it in reports] == ["delivered", "missed"], str(reports))
    sleep(1)
    b.proc.kill()
    c.down()
    if not joins:
        c.edit("cluster.toml", yard('"rig/0", "rig/1"'), yard('"rig/0", "rig/1", "rig/2"'))
    for n in range(3):
        c.start(n)
    began = now()
    gateway, b = Gateway(c, "motor/2"), Button(c)
    b.do("rig/2", "join yard | drive 500" if joins else "drive 500", within=5000)
    sleep(3)
    need(b.where("rig/2")["stopped"], "the zone does not count as stopped")
    say("its gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
