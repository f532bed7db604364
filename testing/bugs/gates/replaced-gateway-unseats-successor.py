#!/usr/bin/env python3
"""A gateway that has long been replaced comes out of a fade and displaces its successor. The machine is left with none.

Zones a and b command `gate`. The first gateway attaches while zone b is down, and then loses its link. A second one
replaces it, and zone b returns. Seconds later the first one's link returns too.
With --control zone b is up from the start.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *


def test():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
    c = Cluster(lab(), entries, "# none", zones="aaabbb")
    key, lost = c.key("gateway", "--endpoint", "gate"), 0
    for _ in range(8):
        if not CONTROL:
            c.pause(4, 5)
        old = Gateway(c, "gate", key=key)
        sleep(0.3)
        c.cut_client(old)
        new = Gateway(c, "gate", key=key)
        c.unpause(4, 5)
        sleep(4)
        healed = now()
        c.heal()
        sleep(3)
        say("since the link is back, old:", old.show(healed), "| new:", new.show(healed))
        lost += "ended" in new.since(healed)
        new.proc.kill()
        old.proc.kill()
    return lost


main(test, needs_lab=True)
