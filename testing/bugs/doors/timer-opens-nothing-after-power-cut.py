#!/usr/bin/env python3
"""After a power cut, a timer that falls due long after a takeover runs, but grants no permit and opens no interlock.

crane/0 sets a `lock` timer, which permits `drive`. Nothing ever revokes that. crane/1 is sent `enter`, and sets a
`leave` timer. Both are for 12 s, and a `not_before` of 1 s is about them. All hosts reboot. crane/1 is sent `enter`
again, and the leader is restarted. Seconds later both timers ring on time, with no report, and both rules stay closed.
The interlocks say `turn_order`, without which a timer that was set before a closing never opens it.
--stop: there is no restart after the power cut. A `stop`, seconds before the `open` timer is due, keeps it closed.
--control: the nodes are killed and started, but their hosts do not boot.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

STOP = "--stop" in sys.argv
ENTRIES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\nnode = "node-0"\n'
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
window = [
    { name = "a", message = "lock", not_before = "1s" },
    { name = "b", message = "leave", not_before = "1s" },
    { name = "c", message = "open", not_before = "1s" },
]
requires = [{ message = "drive", after = "lock", revoked_by = "unlock" }]
interlock = [
    { name = "d", message = "lift", after = "enter", until = "leave", turn_order = true },
    { name = "e", message = "hoist", after = "stop", until = "open", turn_order = true },
]
"""
CASES = [("crane/2", "hoist")] if STOP else [("crane/0", "drive"), ("crane/1", "lift")]


def test():
    cluster = Cluster(ENTRIES, RULES)
    client = cluster.sender()
    client.script("crane/0", dict(do="timer", kind="lock", after=12_000))
    client.script("crane/1", dict(do="timer", kind="leave", after=12_000), kind="enter")
    client.script("crane/2", dict(do="timer", kind="open", after=12_000))
    time.sleep(0.5)
    cluster.down(signal.SIGKILL)
    if not CONTROL:
        cluster.reboot()
    cluster.up()
    client = cluster.sender()
    client.must("crane/1", "enter")
    client.must("crane/2", "stop", priority="safety")
    if not STOP:
        cluster.stop(0)
        cluster.start(0)
        cluster.ready(0)
    time.sleep(14)
    outcomes = {kind: client.send(actor, kind, within=300)["outcome"] for actor, kind in CASES}
    show(cluster.turns(*(actor for actor, _ in CASES)))
    print(outcomes)
    return set(outcomes.values()) != {"delivered"}


main(test)
