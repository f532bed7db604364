#!/usr/bin/env python3
"""An actor has no ordinary turn any more, if its crossing turn is running when its old set's keeper is heard again.

That keeper is restored from before the actor joined.
--control: the turn has counted before the keeper is heard again.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

KEEPERS = (3, 4, 5)
KEPT = 'kept_by = ["rig/1"]'
ENTRIES = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + MOTORS
ENTRIES += changing("yard", "", more=KEPT) + changing("dock", "", more=KEPT)


def test():
    c = Cluster(ENTRIES, TRIP, zones="aaabbb")
    c.down()
    for n in KEEPERS:
        shutil.copytree(f"{c.dir}/data/n{n}", f"{c.dir}/backup/n{n}")
    c.up()
    Button(c).joins("rig/0", "join yard")
    c.down()
    for n in KEEPERS:
        shutil.rmtree(f"{c.dir}/data/n{n}")
        shutil.copytree(f"{c.dir}/backup/n{n}", f"{c.dir}/data/n{n}")
    c.cut_nodes([0, 1, 2], KEEPERS)
    c.up()
    b = Button(c)
    b.until_delivered("rig/0", "plain", None, "control")
    line = b.post("rig/0", "slow", {"then": "spend 1100; join dock; leave yard"}, "control", 60_000)
    if CONTROL:
        b.sync()
    c.heal()
    b.sync()
    need(b.out[line][-1]["outcome"] == "delivered", f"the crossing: {b.out[line]}")
    c.healthy()
    sleep(5)
    outcomes = [b.send("rig/0", "plain", None, "control", 3000)[-1] for _ in range(5)]
    say("its messages:", outcomes)
    say("yard:", b.reached("yard"), "dock:", b.reached("dock"), "status:", c.run("status").returncode)
    return all(it.get("outcome") != "delivered" for it in outcomes)


main(test)
