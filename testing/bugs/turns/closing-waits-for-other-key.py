#!/usr/bin/env python3
"""A shared interlock's key B cannot close while a cut-off shard has a command that rests on key A.

In zone b, rig/1 drives in lane A, with a command that lives 10 s, and rig/2 drives in lane B, with no command. Zone b is cut off.
rig/0, beside the keeper, enters lane B.
  --control   lane A's turn sends no command
"""

from rig import *

RULES = """[[synchronizer]]
name = "lanes"
scope = ["rig"]
[[synchronizer.interlock]]
message = "drive"
after = "enter"
until = "exit"
key = "zone"
shared = true
kept_by = ["rig/0"]
"""


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(2, 'node = "n3"') + MOTORS, RULES, zones="aaabbb")
    _gateway, b = Gateway(c, "motor/1"), Button(c)
    b.until_delivered(
        "rig/1", "drive", {"zone": "A", "then": "" if CONTROL else "drive 10000 9000"}, "control", 2000
    )
    b.must("rig/2", "drive", {"zone": "B"}, "control", 2000)
    sleep(0.5)
    c.cut_nodes([0, 1, 2], [3, 4, 5])
    say("lane C, never used:", b.must("rig/0", "enter", {"zone": "C"}, "control", 2000))
    began = now()
    first = b.send("rig/0", "enter", {"zone": "B"}, "control", 2000)
    say("lane B:", first)
    if first[0]["outcome"] != "delivered":
        say(
            "again:",
            b.send("rig/0", "enter", {"zone": "B"}, "control", 20000),
            f"{now() - began:.1f} s after the cut",
        )
    return first[0]["outcome"] != "delivered"


main(test)
