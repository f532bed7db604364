#!/usr/bin/env python3
"""A button stops one machine, in a cluster that has no set. Its link is cut for half a second, so the stop has a replay.
`history` says that a stopped set passed it on. `--control` cuts nothing."""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    _motor, op, button = Gateway(c, "motor/0"), Button(c), Button(c)
    CONTROL or c.cut_client(button)
    button.post("rig/0", "stop", within=200)
    sleep(0.5)
    c.heal()
    wait_for("the stop's turn", lambda: op.where("rig/0")["stopped"])
    said = c.run("history", "--actor", "rig/0").stdout
    say(said, c.run("stops").stdout)
    need("stop" in said, "no history")
    return "stopped set" in said


main(test)
