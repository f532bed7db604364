#!/usr/bin/env python3
"""An endpoint that actors of two zones may send to. The far zone is down, and the machine's own is healthy.

A new gateway displaces the working one, and is then handed nothing: no "go safe", no stop, no silence.
--control leaves the far zone up.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "brakes"))
from rig import *


def test():
    ends = '[[endpoint]]\nname = "motor/0"\nfrom = ["rig/0", "rig/1"]\n'
    entries = rigs(1, 'zone = "near"') + rigs(1, 'zone = "far"') + ends
    c = Cluster(lab(), entries, "# none\n", zones=("near",) * 3 + ("far",) * 3)
    key = c.key("gateway", "--endpoint", "motor/0")
    old, b = Gateway(c, "motor/0", key=key), Button(c)
    halt = lambda: b.must("rig/0", "urgent", {"then": "send @motor/0 halt safety 200"})
    if not CONTROL:
        c.kill(3, 4, 5)
    t = now()
    halt()
    sleep(0.5)
    need("halt" in old.since(t), "the old gateway works")
    t = now()
    new = Gateway(c, "motor/0", "--silence-after", "200ms", key=key, wait=False)
    sleep(2)
    say("a stop:", halt())
    sleep(5)
    say("old gateway:", old.show(t))
    say("new gateway:", new.show(t))
    say(b.where("rig/0")["notes"])
    return "ended" in old.since(t) and not {"go_safe", "halt"} & set(new.since(t))


main(test, needs_lab=True)
