#!/usr/bin/env python3
"""A carrier of the quay that is joining the yard is tripped by the quay's stop, and its gateway restarts. It is latched
only for the yard, so the yard's resume lets it drive in the stopped quay.

The stop brakes by its trip alone, since two of the three nodes are down. The gateway's successor attaches as they return,
before the join is over.
--control: the successor attaches once the join is over.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

RULES = "".join(
    f'[[synchronizer]]\nname = "brake-{zone}"\nscope = ["{zone}"]\n'
    f'trips = [{{ message = "stop", default = {{ zone = "{zone}" }}, resume = "resume" }}]\n'
    for zone in ("quay", "yard")
)


def test():
    c = Cluster(rigs(2) + MOTORS + changing("quay", '"rig/0"') + changing("yard", '"rig/1"'), RULES)
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    leader = int(json.loads(c.run("status", "--json").stdout)["shards"][0]["leader"][1:])
    operator.do("rig/0", "join yard")
    sleep(0.6)
    c.kill(leader, (leader + 1) % 3)
    stopped = now()
    operator.send("quay", "stop", {"zone": "quay"}, how="broadcast", within=20)
    need("trip" in gateway.since(stopped), "no trip")
    gateway.proc.kill()
    sleep(11)
    for n in (leader, (leader + 1) % 3):
        c.start(n)
    sleep(4 if CONTROL else 0)
    gateway = Gateway(c, "motor/0")
    sleep(4)
    state = operator.where("rig/0")
    operator.must("yard", "resume", {"zone": "yard"}, how="broadcast")
    operator.do("rig/0", "drive 500")
    sleep(0.5)
    say(
        f"the latch had {state['stopped']}, {state['notes']}; after the yard's resume:", gateway.show(stopped)
    )
    return gateway.since(stopped)[-1:] == ["drive"]


main(test)
