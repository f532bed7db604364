#!/usr/bin/env python3
"""A machine has a flag for each zone. Zone a's stop, sent to the actor alone, meets a link that is cut for half a second.
Meanwhile an operator sends that actor zone b's resume. The machine must not drive afterwards.

--control  the link stays up.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    key = c.key("watchdog", *"--priority safety --any-target --kind stop".split())
    operator, gateway, watchdog = Button(c), Gateway(c, "motor/0"), Button(c, key=key)
    operator.until_delivered("rig/0", "resume", within=1000)
    CONTROL or c.cut_client(watchdog)
    watchdog.post("rig/0", "stop", {"zone": "a"})
    sleep(0.5)
    operator.until_delivered("rig/0", "resume", {"zone": "b"}, within=1000)
    c.heal()
    sleep(3)
    began = now()
    operator.do("rig/0", "drive 300")
    sleep(0.5)
    say("after the resume of zone b alone:", gateway.show(began), operator.where("rig/0"))
    return "drive" in gateway.since(began)


main(test)
