#!/usr/bin/env python3
"""`restore` does not say that the parkings are lost if the new hosts' nodes were started once, and a machine in repair drives.

--control  the nodes are not started before the restore.
"""

import sys

from common import *


def test():
    c = Cluster(rigs(2, 'sets = ["quay"]') + MOTORS, TRIP)
    must(c, "backup", "monday")
    must(c, "park", "rig/0")
    c.down()
    sh(f"cd {c.dir}; rm -r data keys/layouts")
    if not CONTROL:  # As a unit does when its host is set up.
        for n in range(3):
            c.start(n)
            sleep(1)
            c.term(n)
    say(said := must(c, "restore", "monday"))
    c.up()
    c.release()
    motor, operator, began = Gateway(c, "motor/0"), Button(c), now()
    operator.until_delivered("quay", "resume", how="broadcast", within=1000)
    operator.do("rig/0", "drive 500")
    sleep(0.5)
    say("motor/0 got:", motor.show(began))
    return "drive" in motor.since(began) and "park" not in said


main(test)
