#!/usr/bin/env python3
"""A zone is stopped, and an edit makes that stop a trip, or gives the zone `may_join`. Its member stays stopped, but a
joiner gets no default stop, and drives in.

(default)    the stop and its resume are called `brake` and `release`
--second     they are called `stop` and `resume`, but the actors had another trip before
--joiners    they are called so, and the trip is declared only for the joiner
--two-zones  the trip was there, the zone gets `may_join`, and its member has since had another zone's resume
--control    they are called `stop` and `resume`, there was no trip before, and it is declared for all
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

NONE = "# None.\n"
BRAKE = (
    '[[synchronizer]]\nname = "switch"\nscope = ["rig"]\n'
    'trips = [{ message = "brake", default = { on = true }, resume = "release" }]\n'
)
STOP = ("stop", {"zone": "yard"})
CASES = {
    "": (NONE, BRAKE, ("brake", {"on": True})),
    "--second": (BRAKE, BRAKE + TRIP, STOP),
    "--joiners": (NONE, TRIP.replace('"rig"', '"rig/1"'), STOP),
    "--two-zones": (TRIP, TRIP, STOP),
    "--control": (NONE, TRIP, STOP),
}


def fixed(name):
    return f'[[set]]\nname = "{name}"\nmembers = ["rig/0"]\n'


def test():
    case = "--control" if CONTROL else "".join(sys.argv[1:])
    (before, after, stop), yard, has_two = CASES[case], changing("yard", '"rig/0"'), case == "--two-zones"
    c = Cluster(rigs(2) + MOTORS + (fixed("yard") + fixed("quay") if has_two else yard), before)
    b = Button(c)
    need(b.reached("yard", *stop) == ["rig/0"], "the stop failed")
    sleep(1)
    if has_two:
        need(b.reached("quay", "resume", {"zone": "quay"}) == ["rig/0"], "the resume failed")
    b.proc.kill()
    c.down()
    c.edit("rules.toml", before, after)
    if has_two:
        c.edit("cluster.toml", fixed("yard"), yard)
    c.up()
    gateway, b, began = Gateway(c, "motor/1"), Button(c), now()
    b.joins("rig/1", "join yard | drive 500")
    sleep(0.5)
    need(b.where("rig/0")["stopped"], "the member is not stopped")
    say("`inspect` calls the member stopped:", "STOPPED" in c.run("inspect", "rig/0").stdout)
    say("joiner:", b.where("rig/1")["notes"], "| its gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
