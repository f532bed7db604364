#!/usr/bin/env python3
"""An alarm's command to an endpoint, raised before a stop, is handed over after it, and nothing brakes again.

200 ms after the last `beat`, a demand sends `drive` (as `control`: say, go and park) to the actor's own endpoint. The
gateway's link is down then. 800 ms later a stop is `delivered`, and then the link returns. With --control it stays up.
"""

from rig import *

RULE = """[[synchronizer]]
name = "park"
scope = ["rig"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "drive", to = "motor/0", deadline = "100ms" }
"""


def test():
    c = Cluster(lab(), rigs(1) + MOTORS, TRIP + RULE)
    gateway, operator, moved = Gateway(c, "motor/0"), Button(c), 0
    for _ in range(3):
        operator.until_delivered("rig/0", "resume")
        if not CONTROL:
            c.cut_client(gateway)
        operator.must("rig/0", "beat", None, "control")
        sleep(1)
        stopped = now()
        operator.must("rig/0", "stop")
        sleep(0.5)
        c.heal()
        sleep(3)
        latch = operator.where("rig/0")["stopped"]
        say("since the stop:", gateway.show(stopped), "| latch:", latch)
        moved += bool(latch) and gateway.since(stopped)[-1:] == ["drive"]
    return moved


main(test, needs_lab=True)
