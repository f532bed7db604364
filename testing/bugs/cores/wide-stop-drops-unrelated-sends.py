#!/usr/bin/env python3
"""A safety turn that sends to over 256 actors ends what its actor's ordinary turn sends to anyone else.

rig/0 is in an ordinary turn of 200 ms, within its budget, which sends to rig/1. Meanwhile its safety handler broadcasts
to a zone of 300 other actors. Nothing else is ever sent to rig/1, so nothing can supersede that message.
--control: the zone has 250 actors.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *

ZONE = [f"rig/{n + 2}" for n in range(250 if CONTROL else 300)]


def test():
    c = Cluster(rigs(len(ZONE) + 2) + f'[[set]]\nname = "zone"\nmembers = {json.dumps(ZONE)}\n')
    client, button = Button(c), Button(c)
    for _ in range(5):
        client.post(
            "rig/0", "slow", {"then": "send rig/1 plain control 5000; spend 200 | note got"}, "control", 2000
        )
        sleep(0.1)
        button.must("rig/0", "urgent", {"then": "broadcast zone urgent safety 500"})
        client.sync()
        sleep(0.5)
    got, told = len(times(client.where("rig/1")["notes"], "got")), reports(client.where("rig/0"))
    say(f"rig/1 got {got} of 5; rig/0 was told", told)
    return "report rig/1 Missed(Superseded)" in told


main(test)
