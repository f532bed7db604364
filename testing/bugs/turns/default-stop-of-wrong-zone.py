#!/usr/bin/env python3
"""With one flag for each zone, a joiner of the stopped `yard` is latched for `quay`, whose resume lets it drive.

Each zone declares the trip with its own `default = { zone = .. }`. rig/2 is in `quay`, and joins the stopped `yard`. It stays
in `quay` until it is clear of it, as docs/changing.md says. Then `quay` is stopped and resumed.
  --one-trip  one trip for all, whose default names no zone. Then `yard` is resumed: the joiner stays stopped.
  --control   the two trips are in the other order; with --one-trip, rig/2 joins before the stop
"""

from rig import *


def test():
    one = "--one-trip" in sys.argv
    trip = lambda zone: (
        f'[[synchronizer]]\nname = "{zone}"\nscope = ["{zone}"]\ntrips = [{{ message = "stop", default = {{ zone = "{zone}" }}, resume = "resume" }}]\n'
    )
    rules = TRIP if one else trip("quay") + trip("yard") if CONTROL else trip("yard") + trip("quay")
    c = Cluster(rigs(3) + MOTORS + changing("yard", '"rig/0"') + changing("quay", '"rig/1", "rig/2"'), rules)
    gateways, b = [Gateway(c, f"motor/{n}") for n in range(3)], Button(c)
    if one and CONTROL:
        b.joins("rig/2", "join yard")
    need("rig/0" in b.reached("yard", "stop", {"zone": "yard"}), "the stop failed")
    if not (one and CONTROL):
        b.joins("rig/2", "join yard")
    say("the joiner's flags:", b.where("rig/2")["stopped"])
    if not one:
        need("rig/2" in b.reached("quay", "stop", {"zone": "quay"}), "the stop failed")
    sleep(0.3)
    zone = "yard" if one else "quay"
    need("rig/2" in b.reached(zone, "resume", {"zone": zone}), "the resume failed")
    began = now()
    b.do("rig/2", "drive 500")
    sleep(0.5)
    say(
        f"after {zone}'s resume: member rig/0:",
        b.where("rig/0")["stopped"],
        "| joiner:",
        b.where("rig/2")["stopped"],
        "| its gateway:",
        gateways[2].show(began),
    )
    return ("drive" in gateways[2].since(began)) != one


main(test)
