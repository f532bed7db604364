#!/usr/bin/env python3
"""A gateway and a client keep running through a restore. Neither has had a safety command since the backup.

After the release and a pause, the first command and the first answer must arrive. `--control` only restarts the nodes.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    gateway, sender = Gateway(c, "motor/0"), Button(c)
    for step in range(6):
        sender.do("rig/0", "drive 500")
        sender.where("rig/0")
        if step == 1:
            sleep(0.5)
            c.run("backup", "b.backup", check=True)
    c.down()
    if not CONTROL:
        c.run("restore", "b.backup", check=True)
    c.up()
    c.release()
    sleep(3)
    sender.until_delivered("rig/0", "resume")
    began = now()
    sender.do("rig/0", "drive 2000")
    said = sender.send("rig/0", "where", None, "control", 2000, "ask")[-1]
    sleep(1)
    say("the gateway got:", gateway.show(began), "and the question:", said.get("error", "its answer"))
    say("the actor was told:", sender.where("rig/0")["notes"])
    return "drive" not in gateway.since(began) or "error" in said


main(test)
