#!/usr/bin/env python3
"""After a planned restart of a keeper's leader, timers are missed for a shared interlock that never closed their keys.

crane/0 has 40 timers, each with a key that no other message has. They fall due during a long turn of crane/0. Meanwhile
crane/3 closes and opens 1,500 other keys, and its node, which keeps the rule, gets SIGTERM. --control: it does not.
"""

import sys
from collections import Counter

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 6\nequipment = true\n'  # crane/N is on node-N
RULE = (
    '[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n[[synchronizer.interlock]]\n'
    'message = "drive"\nafter = "enter"\nuntil = "leave"\nkey = "key"\nshared = true\nkept_by = ["crane/3"]\n'
)


def test():
    cluster = Cluster(CRANES, RULE, nodes=6)
    client, other = cluster.sender(), cluster.sender()
    timers = [dict(do="timer", kind="drive", key=f"free-{n}", n=n, after=500) for n in range(40)]
    client.script("crane/0", *timers)
    turn = client.start("crane/0", "slow", msg(script=[dict(do="sleep", ms=5000)]), within=9000)
    time.sleep(0.7)
    for kind in ("enter", "leave"):
        lines = [other.start("crane/3", kind, msg(key=f"busy-{n}"), within=4000) for n in range(1500)]
        other.wait(lines[-1])
        time.sleep(0.05)
    if not CONTROL:
        cluster.stop(3)
    assert turn not in client.results, "the long turn ended too soon"
    assert client.wait(turn)["outcome"] == "delivered"
    time.sleep(1.5)
    turns = cluster.turns("crane/0")
    print(Counter(it["kind"] for it in turns if it["key"]))
    missed = [it["note"]["outcome"] for it in turns if it["kind"] == "outcome"]
    print(*missed[:1])
    return any("(key free" in it for it in missed)


main(test)
