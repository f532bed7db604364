#!/usr/bin/env python3
"""Under 0.8.0 a watchdog, whose key cannot resume, has stopped a machine. After the upgrade the watchdog connects again.
It is gone by the time that the usual button resumes the machine.

--control  an operator resumes it before the watchdog stops it again, so that the stop is from after the upgrade.
--write    with 0.8.0's lab in TURNS_LAB, makes that cluster.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

ARCHIVE = f"{HERE}/from-0.8.0/watchdog.tar.xz"


def stop(c):
    Button(c, key="keys/watchdog.key").must("rig/0", "stop", within=2000)


def write():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    grant = "--priority safety --any-target --kind stop".split()
    c.key("watchdog", *grant)
    c.key("button", *grant, "--kind", "resume")
    stop(c)
    c.down()
    c.pack(ARCHIVE)


def test():
    if "--write" in sys.argv:
        return write()
    c = Cluster.unpack(ARCHIVE)
    c.start(0, 1, 2)
    c.healthy()
    c.release()
    operator, gateway = Button(c), Gateway(c, "motor/0")
    watchdog = Button(c, key="keys/watchdog.key")
    sleep(1)
    watchdog.proc.kill()
    if CONTROL:
        operator.until_delivered("rig/0", "resume", within=2000)
        stop(c)
    Button(c, key="keys/button.key").until_delivered("rig/0", "resume", within=2000)
    began = now()
    operator.do("rig/0", "drive 2000")
    sleep(1)
    say("after the button's resume:", gateway.show(began), c.run("stops").stdout)
    return "drive" not in gateway.since(began)


main(test)
