#!/usr/bin/env python3
"""A zone that a rule's alarm has stopped lets a joiner in, if the alarm's shard cannot reach the set's keeper.

rig/0 (zone a) has a watchdog that stops `yard`. rig/1 (zone b) is its member, rig/2 (zone c) keeps it, and rig/3
(zone b) joins later. Zones a and c are cut apart; both reach b. With --control rig/0 broadcasts the same stop from a
turn, under the same cut.
"""

from rig import *

RULE = """[[synchronizer]]
name = "watchdog"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "300ms"
otherwise = { send = "stop", to = "yard", deadline = "20ms" }
"""
YARD = '[[set]]\nname = "yard"\nmembers = ["rig/1"]\nmay_join = ["rig/1", "rig/3"]\nkept_by = ["rig/2"]\n'


def test():
    entries = "".join(rigs(1, f'zone = "{zone}"') for zone in "abcb") + MOTORS + YARD
    c = Cluster(lab(), entries, TRIP + RULE, zones="aaabbbccc")
    joiner, operator = Gateway(c, "motor/3"), Button(c)
    c.cut_nodes([0, 1, 2], [6, 7, 8])
    if CONTROL:
        operator.must("rig/0", "urgent", {"then": "broadcast yard stop safety 500"})
    else:
        operator.must("rig/0", "beat", None, "control")
    wait_for("stop", lambda: operator.where("rig/1")["stopped"])
    sleep(1)
    asked = now()
    operator.must("rig/3", "plain", {"then": "join yard | drive 500"}, "control")
    sleep(4)
    say("member:", operator.where("rig/1"))
    say("joiner:", operator.where("rig/3"), "| its gateway:", joiner.show(asked))
    return "drive" in joiner.since(asked)


main(test, needs_lab=True)
