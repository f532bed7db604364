#!/usr/bin/env python3
"""After a restore, a carrier that waits to cross gets no new stop of the set that it is still in, and drives on.

The old set's keeper is restored from before the carrier joined. The new set's keeper is down, so the crossing waits.
--control: the backup is taken after that join.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

YARD, DOCK = (3, 4, 5), (6, 7, 8)
ENTRIES = "".join(rigs(1, f'zone = "{zone}"') for zone in "abc") + MOTORS
ENTRIES += changing("yard", '"rig/1"', more='kept_by = ["rig/1"]')
ENTRIES += changing("dock", '"rig/2"', more='kept_by = ["rig/2"]')


def back_up(c):
    c.down()
    for n in YARD:
        shutil.copytree(f"{c.dir}/data/n{n}", f"{c.dir}/backup/n{n}")
    c.up()


def test():
    c = Cluster(ENTRIES, TRIP, zones="aaabbbccc")
    if not CONTROL:
        back_up(c)
    Button(c).joins("rig/0", "join yard")
    if CONTROL:
        back_up(c)
    b = Button(c)
    c.kill(*DOCK)
    b.do("rig/0", "join dock; leave yard")
    b.proc.kill()
    c.down()
    for n in YARD:
        shutil.rmtree(f"{c.dir}/data/n{n}")
        shutil.copytree(f"{c.dir}/backup/n{n}", f"{c.dir}/data/n{n}")
    for n in range(6):
        c.start(n)
    b = Button(c)
    for actor in ("rig/0", "rig/1"):
        b.until_delivered(actor, "urgent")
    gateways = [Gateway(c, f"motor/{n}") for n in range(2)]
    sleep(10)
    b, began = Button(c, "--braked"), now()
    say("the yard's stop:", b.send("yard", "stop", {"zone": "yard"}, how="broadcast"))
    for _ in range(10):
        b.send("rig/0", "plain", {"then": "drive 500"}, "control")
        sleep(0.5)
    say("rig/0:", b.where("rig/0"))
    say("its gateway:", gateways[0].show(began))
    return "drive" in gateways[0].since(began)


main(test)
