#!/usr/bin/env python3
"""A resume that a rule's alarm sent runs after a stop that was sent seconds later, and the machine moves.

rig/0, in zone a, watches a light curtain: 300 ms after the last `beat`, a demand sends `resume` to rig/1, in zone b.
The zones are cut apart, the alarm is raised, and 3 s later a button stops rig/1. Then the cut heals.
With --control the zones are not cut.
"""

from rig import *

RULE = """[[synchronizer]]
name = "curtain"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "300ms"
otherwise = { send = "resume", to = "rig/1", deadline = "50ms" }
"""


def test():
    c = Cluster(lab(), rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + MOTORS, TRIP + RULE, zones="aaabbb")
    gateway, button = Gateway(c, "motor/1"), Button(c, "--braked")
    operator = Button(c)
    if not CONTROL:
        c.cut_nodes([0, 1, 2], [3, 4, 5])
    operator.must("rig/0", "beat", None, "control")
    sleep(3.3)
    say("stop:", button.must("rig/1", "stop"))
    stopped = now()
    sleep(1)
    say("before the heal:", operator.where("rig/1"))
    c.heal()
    sleep(3)
    say("after it:", operator.where("rig/1"))
    say("drive:", operator.send("rig/1", "drive", None, "control"))
    sleep(0.3)
    say("gateway:", gateway.show(stopped - 0.1))
    return "drive" in gateway.since(stopped)


main(test, needs_lab=True)
