#!/usr/bin/env python3
"""A member that an edit adds to a stopped set gets no stop, and drives.

By default, the file's first shard has never run. A fixed set in another zone is stopped. One edit then gives it
`may_join`, a new member, and a keeper in a new shard.
--missed-resume   the other way: a resume that the added member misses ends the new keeper's wait for the first shard
--control         the first shard runs from the start, or with --missed-resume, no resume is sent
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

OFFICE, YARD = (0, 1, 2), (3, 4, 5)
KEEPER = '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\nnode = "n4"\n'


def verdict(c: Cluster, added: str, others: list[str]) -> bool:
    c.healthy()
    began = now()
    gateway, b = Gateway(c, added.replace("rig", "motor")), Button(c)
    sleep(5)
    b.do(added, "drive 500", within=5000)
    sleep(0.5)
    stopped = {it: b.where(it)["stopped"] for it in (added, *others)}
    say("stopped:", stopped, "members:", b.reached("yard"))
    need(any(stopped[it] for it in others), "no other member is stopped either")
    say("the added member's gateway:", gateway.show(began))
    return "drive" in gateway.since(began)


def never_ran() -> bool:
    fixed = '[[set]]\nname = "yard"\nmembers = ["rig/1"]\n'
    entries = rigs(1, 'zone = "a"') + rigs(2, 'node = "n3"') + MOTORS + fixed
    c = Cluster(entries, TRIP, zones="aaabbb", start=False)
    for n in OFFICE + YARD if CONTROL else YARD:
        c.start(n)
    b = Button(c)
    for actor in ("rig/1", "rig/2", "rig/0")[: 2 + CONTROL]:
        b.until_delivered(actor, "urgent")
    need(b.reached("yard", "stop") == ["rig/1"], "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    c.edit("cluster.toml", fixed, KEEPER + changing("yard", '"rig/1", "rig/2"', more='kept_by = ["cart/0"]'))
    for n in OFFICE + YARD:
        c.start(n)
    return verdict(c, "rig/2", ["rig/1"])


def missed_resume() -> bool:
    """rig/0 and rig/1 are in zone a, which is the first shard's. rig/2 is in zone b, and so is the new keeper."""
    fixed = '[[set]]\nname = "yard"\nmembers = ["rig/0", "rig/2"]\n'
    c = Cluster(rigs(2, 'node = "n0"') + rigs(1, 'node = "n3"') + MOTORS + fixed, TRIP, zones="aaabbb")
    b = Button(c)
    need(b.reached("yard", "stop") == ["rig/0", "rig/2"], "the stop failed")
    sleep(1)
    b.proc.kill()
    c.down()
    members = '"rig/0", "rig/1", "rig/2"'
    c.edit("cluster.toml", fixed, KEEPER + changing("yard", members, more='kept_by = ["cart/0"]'))
    for n in YARD:
        c.start(n)
    b = Button(c)
    for actor in ("rig/2", "cart/0"):
        b.until_delivered(actor, "urgent")
    sleep(1)
    if not CONTROL:
        say("resumed:", b.reached("yard", "resume"))
    sleep(2)
    b.proc.kill()
    for n in OFFICE:
        c.start(n)
    return verdict(c, "rig/1", ["rig/0"])


main(missed_resume if "--missed-resume" in sys.argv else never_ran)
