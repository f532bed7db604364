#!/usr/bin/env python3
"""An edit makes an actor a member of a stopped set. It never gets the stop, and drives, although a joiner is stopped.

(default)   one edit gives the set `may_join`, and adds the actor to `members`
--back      the actor had joined, was out of `may_join` at the time of the stop, and is put back
--control   as by default, but in two edits
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

KEPT = 'kept_by = ["rig/0"]'
FIXED = '[[set]]\nname = "yard"\nmembers = ["rig/0"]\n'
ONE, TWO = (changing("yard", members, more=KEPT) for members in ('"rig/0"', '"rig/0", "rig/1"'))
NARROW = changing("yard", '"rig/0"', '"rig/2"', KEPT)


def edit(c, b, old, new):
    b.proc.kill()
    c.down()
    c.edit("cluster.toml", old, new)
    c.up()
    sleep(2)
    return Button(c)


def test():
    is_back = "--back" in sys.argv and not CONTROL
    c = Cluster(rigs(3) + MOTORS + (ONE if is_back else FIXED), TRIP)
    b = Button(c)
    if is_back:
        b.joins("rig/1", "join yard")
        b = edit(c, b, ONE, NARROW)
    need(b.reached("yard", "stop") == ["rig/0"], "the stop failed")
    sleep(1)
    for old, new in [(NARROW, ONE)] if is_back else [(FIXED, ONE), (ONE, TWO)] if CONTROL else [(FIXED, TWO)]:
        b = edit(c, b, old, new)
    need("rig/1" in b.reached("yard"), "it is no member")
    b.joins("rig/2", "join yard")
    need(b.where("rig/2")["stopped"], "the set is not stopped")
    gateway, began = Gateway(c, "motor/1"), now()
    b.do("rig/1", "drive 500")
    sleep(0.5)
    say("its gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


main(test)
