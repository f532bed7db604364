#!/usr/bin/env python3
"""After a takeover, an actor hears `Unconfirmed { last: false }` after the final report of the same send.

Its `outcome` fails for a while, as the target's zone is cut off. The final report passes the one that waits for its next
try, and then the actor's leader is stopped.
--control: the leader stays.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(1, 'zone = "b"'), zones="aaabbb")
    client = Button(c)
    client.do("rig/0", "on-report fail")
    c.cut_nodes([0, 1, 2], [3, 4, 5])
    client.do("rig/0", "send rig/1 plain control 100")
    sleep(3)
    client.do("rig/0", "on-report note sound")
    c.heal()
    first = wait_for("report", lambda: reports(client.where("rig/0")))
    need("last: false" not in first[0], "the final report did not come first")
    CONTROL or c.nodes[0].terminate()
    sleep(6)
    heard = reports(client.where("rig/0"))
    say("rig/0 heard, in this order:", heard)
    return "last: false" in heard[-1]


main(test)
