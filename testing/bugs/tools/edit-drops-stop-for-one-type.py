#!/usr/bin/env python3
"""A zone that rigs and carts share is stopped, and the files are edited. A joiner of one type then drives in.

(default)   the rigs' trip gets new names for its stop and its resume, and the carts' keeps its own
--may-join  carts are added to `may_join`, and the zone once had their resume, before this stop
--control   as by default, but carts may not join; or with --may-join, the zone never had their resume
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

CARTS = (
    '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\n[[endpoint]]\nname = "wheel"\neach = "cart"\n'
)
CART_TRIP = (
    '[[synchronizer]]\nname = "carts"\nscope = ["cart"]\ntrips = [{ message = "stop", resume = "proceed" }]\n'
)


def test():
    adds = "--may-join" in sys.argv
    yard = lambda may_join: changing("yard", '"rig/0"' if adds else "", may_join, 'kept_by = ["rig/0"]')
    few, both = yard('"rig"'), yard('"rig", "cart"')
    c = Cluster(rigs(3) + MOTORS + CARTS + (few if adds or CONTROL else both), TRIP + CART_TRIP)
    b = Button(c)
    if adds and not CONTROL:
        b.send("yard", "proceed", how="broadcast", within=1000)
        sleep(0.5)
    need(b.reached("yard", "stop") == ["rig/0"] * adds, "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    if adds:
        c.edit("cluster.toml", few, both)
    else:
        c.edit(
            "rules.toml", '"stop", resume = "resume"', '"brake", default = { on = true }, resume = "release"'
        )
    c.up()
    joiner, endpoint = ("cart/0", "wheel/0") if adds else ("rig/1", "motor/1")
    gateway, b, began = Gateway(c, endpoint), Button(c), now()
    b.joins(joiner, "join yard | drive 500")
    sleep(0.5)
    say("joiner:", b.where(joiner)["notes"], "| its gateway:", gateway.show(began))
    if adds or not CONTROL:
        other = "rig/1" if adds else "cart/0"
        b.joins(other, "join yard")
        need(b.where(other)["stopped"], "the zone is not stopped for the other type")
    return "drive" in gateway.since(began)


main(test)
