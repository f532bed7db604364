#!/usr/bin/env python3
"""A resume alarm that lapsed before a zone's stop, and is raised late, ends that stop if the zone is empty.

rig/0 (zone a) has a demand that sends `resume` to the yard 300 ms after a `beat`. Zone a loses its quorum before that.
Two seconds after the lapse a button stops the yard, which is empty and kept in zone b. Zone a returns, and raises its
alarm. rig/1 then joins the yard, gets no stop, and drives.
With --control zone a stays up. With --member rig/2 is in the yard, and the alarm is superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

RULE = """[[synchronizer]]
name = "all-clear"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "300ms"
otherwise = { send = "resume", with = { zone = "yard" }, to = "yard", deadline = "100ms" }
"""


def once():
    members = '"rig/2"' if "--member" in sys.argv else ""
    yard = changing("yard", members, '"rig/1", "rig/2"', 'kept_by = ["rig/1"]')
    c = Cluster(rigs(1, 'zone = "a"') + rigs(2, 'zone = "b"') + MOTORS + yard, TRIP + RULE, zones="aaabbb")
    gateway, operator = Gateway(c, "motor/1"), Button(c)
    sleep(1)
    operator.must("rig/0", "beat", None, "control")
    if not CONTROL:
        c.pause(0, 1, 2) if "--pause" in sys.argv else c.kill(0, 1, 2)
    sleep(2.3)
    stopped = now()
    operator.must("yard", "stop", {"zone": "yard"}, how="broadcast")
    sleep(1)
    if not CONTROL:
        c.unpause(0, 1, 2) if "--pause" in sys.argv else [c.start(n) for n in range(3)]
    c.healthy()
    sleep(1.5)
    operator.joins("rig/1", "join yard | drive 500")
    sleep(0.5)
    say("joiner:", operator.where("rig/1")["notes"], "| since the stop:", gateway.show(stopped))
    moved = "drive" in gateway.since(stopped)
    c.close()
    return moved


main(lambda: sum(once() for _ in range(3)))
