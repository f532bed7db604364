#!/usr/bin/env python3
"""A crossing is called off while an earlier turn's join of an unrelated set is unconfirmed. The carrier ends in neither zone.

rig/1 is in `quay`. Three turns, 0.3 s apart: join `chargers`; join `yard` and leave `quay`; leave `yard`.
  --control   the join of `chargers` is confirmed first
"""

from rig import *


def test():
    c = Cluster(
        rigs(2)
        + MOTORS
        + changing("quay", '"rig"')
        + changing("yard", '"rig/0"')
        + changing("chargers", '"rig/0"'),
        TRIP,
    )
    gateway, b = Gateway(c, "motor/1"), Button(c)
    b.do("rig/1", "join chargers")
    sleep(2.5 if CONTROL else 0.3)
    b.do("rig/1", "join yard; leave quay")
    sleep(0.3)
    b.do("rig/1", "leave yard")
    sleep(3)
    need(b.where("rig/1")["counts"] == {"joined": 1}, "the crossing was not called off in time")
    began = now()
    stopped = {zone: b.reached(zone, "stop", {"zone": zone}) for zone in ("quay", "yard")}
    b.do("rig/1", "drive 500")
    sleep(0.3)
    say("stops reach", stopped, "| rig/1's gateway:", gateway.show(began))
    return not any("rig/1" in it for it in stopped.values())


main(test)
