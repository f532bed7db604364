#!/usr/bin/env python3
"""An alarm's safety command to an endpoint, raised before a stop, is handed over after it, and nothing brakes again.

200 ms after the last `beat`, a demand sends `drive` as `safety` (say, back away) to the actor's own endpoint. The gateway's
link is down then. 800 ms later a stop is `delivered`, and then the link returns.
  --no-trip   no trip is declared
  --control   the link stays up
"""

from rig import *

MOVES = 'resumes = ["drive"]\n'
RULE = """[[synchronizer]]
name = "back-away"
scope = ["rig"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "drive", to = "motor/0", priority = "safety", deadline = "100ms" }
"""


def test():
    c = Cluster(rigs(1) + MOTORS, MOVES + (RULE if "--no-trip" in sys.argv else TRIP + RULE))
    gateway, b, moved = Gateway(c, "motor/0"), Button(c), 0
    for _ in range(3):
        b.until_delivered("rig/0", "resume")
        if not CONTROL:
            c.cut_client(gateway)
        b.must("rig/0", "beat", None, "control")
        sleep(1)
        stopped = now()
        b.must("rig/0", "stop")
        sleep(0.5)
        c.heal()
        sleep(3)
        latched = b.where("rig/0")["stopped"]
        say("since the stop:", gateway.show(stopped), "| latched:", latched)
        need(latched and gateway.since(stopped), "the gateway heard nothing")
        moved += gateway.since(stopped)[-1] == "drive"
    return moved


main(test)
