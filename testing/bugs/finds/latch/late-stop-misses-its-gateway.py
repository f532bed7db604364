#!/usr/bin/env python3
"""A machine has a flag for each zone. Zone a's stop meets a link that is cut for half a second, and zone b's is delivered.
The two buttons have one key. The gateway is cut off for 12 s as a's stop arrives.
After b's resume the machine must not drive.

--control  the gateway's link stays up.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    key = c.key("watchdog", *"--priority safety --any-target --kind stop".split())
    operator, gateway, a, b = Button(c), Gateway(c, "motor/0"), Button(c, key=key), Button(c, key=key)
    operator.until_delivered("rig/0", "resume", within=1000)
    began = now()
    c.cut_client(a)
    a.post("rig/0", "stop", {"zone": "a"})
    sleep(0.1)
    b.must("rig/0", "stop", {"zone": "b"}, within=1000)
    sleep(0.3)
    c.heal()
    CONTROL or c.cut_client(gateway)
    sleep(12)
    c.heal()
    sleep(4)
    say("gateway:", gateway.show(began), operator.where("rig/0"))
    operator.until_delivered("rig/0", "resume", {"zone": "b"}, within=1000)
    began = now()
    operator.do("rig/0", "drive 300")
    sleep(0.5)
    say("after the resume of zone b alone:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
