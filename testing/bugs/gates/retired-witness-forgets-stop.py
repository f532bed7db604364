#!/usr/bin/env python3
"""A zone's stop is forgotten if it goes only to a retired actor, and the button's key names the actors' type.

No fault. The yard is empty, and rig/0, the first of those that may join, has retired without ever being in it. A button
whose key has `--target rig` stops the yard. rig/1 then joins, gets no stop, and drives. With --member the yard's only
member has retired in it. With --control nobody retires, and with --set the key names the set.

With --other nobody retires, and the key names only rig/1, the joiner. The stop is dropped with no report of that either.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *


def once():
    yard = (
        changing("yard", '"rig/0"')
        if "--member" in sys.argv
        else changing("yard", "", more='kept_by = ["rig/0"]')
    )
    c = Cluster(rigs(2) + MOTORS + yard, TRIP)
    target = "yard" if "--set" in sys.argv else "rig/1" if "--other" in sys.argv else "rig"
    key = c.key("button", "--priority", "safety", "--kind", "stop", "--target", target)
    gateway, operator = Gateway(c, "motor/1"), Button(c)
    if not CONTROL and "--other" not in sys.argv:
        operator.do("rig/0", "retire")
    button = Button(c, key=key)
    sleep(2)
    stopped = now()
    reports = button.send("yard", "stop", {"zone": "yard"}, how="broadcast")
    sleep(1)
    operator.joins("rig/1", "join yard | drive 500")
    sleep(0.5)
    say(
        "the stop:",
        reports,
        "| joiner:",
        operator.where("rig/1")["notes"],
        "| gateway:",
        gateway.show(stopped),
    )
    moved = "drive" in gateway.since(stopped)
    c.close()
    return moved


main(lambda: sum(once() for _ in range(3)))
