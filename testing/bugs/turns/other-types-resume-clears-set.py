#!/usr/bin/env python3
"""Two types share a stop, and each has its own resume. One type's resume ends the set's stop for the other's joiners.

`yard` has rig/0 (resume: `resume`) and cart/0 (resume: `proceed`). It is stopped, and the rigs are resumed. cart/1 joins.
  --control   no resume is sent
"""

from rig import *


def test():
    entries = (
        rigs(1)
        + MOTORS
        + '[[actors]]\ntype = "cart"\ncount = 2\nequipment = true\n[[endpoint]]\nname = "wheel"\neach = "cart"\n'
    )
    rules = (
        TRIP
        + '[[synchronizer]]\nname = "carts"\nscope = ["cart"]\ntrips = [{ message = "stop", resume = "proceed" }]\n'
    )
    c = Cluster(entries + changing("yard", '"rig/0", "cart/0"', '"cart"'), rules)
    gateways, b = [Gateway(c, it) for it in ("motor/0", "wheel/0", "wheel/1")], Button(c)
    need(b.reached("yard", "stop") == ["cart/0", "rig/0"], "the stop failed")
    sleep(0.5)
    if not CONTROL:
        say("`resume` reaches", b.reached("yard", "resume"))
    sleep(0.5)
    began = now()
    b.joins("cart/1", "join yard | drive 500")
    sleep(0.5)
    need(b.where("cart/0")["stopped"], "the member is not stopped")
    say(
        "member cart/0:",
        b.where("cart/0")["turns"],
        "| joiner cart/1:",
        b.where("cart/1")["notes"],
        "| its gateway:",
        gateways[2].show(began),
    )
    return "drive" in gateways[2].since(began)


main(test)
