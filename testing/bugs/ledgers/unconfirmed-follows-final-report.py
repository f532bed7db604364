#!/usr/bin/env python3
"""An actor hears `Unconfirmed { last: false }` after the final report of the same send, and nothing follows it.

Its `outcome` fails for a while, as the target's zone is cut off. The final report then overtakes the one that is retried.
--control: `outcome` never fails.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *


def test():
    c = Cluster(rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"'), zones="aaabbb")
    client = Button(c)
    client.do("rig/0", "note ready" if CONTROL else "on-report fail")
    c.cut_nodes([0, 1, 2], [3, 4, 5])
    client.do("rig/0", "send rig/1 plain control 100")
    sleep(1.6)
    client.do("rig/0", "on-report note sound")
    c.heal()
    sleep(8)
    heard = reports(client.where("rig/0"))
    say("rig/0 heard, in this order:", heard)
    finals = sum("last: false" not in it for it in heard)
    need(finals, "no final report")
    return "last: false" in heard[-1] or finals > 1 or len(heard) > 2


main(test)
