#!/usr/bin/env python3
"""A carrier in two zones is tripped by one's stop, and its gateway restarts. The other zone's resume then lets it drive.

Each zone's trip has its own default, as docs/changing.md advises. The stop brakes by its trip alone, since two of the
three nodes are down. The gateway's successor asks for a default stop, and gets that of the other zone.
With --control the gateway runs on, and gets the default stop of the zone that tripped it.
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


def once(zone, other):
    c = Cluster(rigs(2) + MOTORS + changing("quay", '"rig/0"') + changing("yard", '"rig/1"'), RULES)
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    operator.joins("rig/0", "join yard")
    sleep(1)
    leader = int(json.loads(c.run("status", "--json").stdout)["shards"][0]["leader"][1:])
    down = [leader, (leader + 1) % 3]
    c.kill(*down)
    stopped = now()
    operator.send(zone, "stop", {"zone": zone}, how="broadcast", within=20)
    need("trip" in gateway.since(stopped), "no trip")
    if not CONTROL:
        gateway.proc.kill()
    sleep(11)
    for n in down:
        c.start(n)
    c.healthy()
    if not CONTROL:
        gateway = Gateway(c, "motor/0")
    sleep(2)
    latch = operator.where("rig/0")["stopped"]
    operator.must(other, "resume", {"zone": other}, how="broadcast")
    operator.do("rig/0", "drive 500")
    sleep(0.5)
    say(f"{zone} is stopped, the latch had {latch}, and after {other}'s resume:", gateway.show(stopped))
    moved = gateway.since(stopped)[-1:] == ["drive"]
    c.close()
    return moved


main(lambda: once("quay", "yard") + once("yard", "quay"))
