#!/usr/bin/env python3
"""After a power cut, the release of the yard lets a machine with no trip drive on the quay, whose set a planner's shard keeps.

--control  a machine's shard keeps the set.
--trip     the machines have trips.
"""

import sys

from common import *


def test():
    planner = '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\nnode = "n0"\n'  # The lab has no planners. This has no endpoint, and a shard of its own.
    entries = planner + rigs(2, 'node = "n1"') + rigs(2, 'zone = "yard"') + MOTORS
    keeper = f'kept_by = ["{"rig/0" if CONTROL else "cart/0"}"]'
    entries += changing("quay", '"rig/0", "rig/1"', more=keeper)
    c = Cluster(entries, TRIP if "--trip" in sys.argv else "# None.\n", zones=("quay",) * 3 + ("yard",) * 3)
    motors = [Gateway(c, f"motor/{n}") for n in range(4)]
    operator = Button(c)
    operator.until_delivered("quay", "resume", how="broadcast", within=1000)
    operator.joins("rig/2", "join quay")
    c.kill(*range(6))
    c.boot(*range(6))
    c.up()
    sleep(3)
    say(must(c, "release", "restart", "--zone", "yard"))
    sleep(1.5)
    say("\n" + must(c, "actors"), [it for it in c.run("status").stdout.splitlines() if "release" in it])
    began = now()
    for n in range(4):
        operator.send(f"rig/{n}", "drive", {"then": "drive 1000"}, "control", 2000)
    sleep(1)
    moved = [n for n in range(4) if "drive" in motors[n].since(began)]
    say("moved:", moved)
    need(3 in moved and 0 not in moved, "the yard is held, or the quay is not")
    return 2 in moved


main(test)
