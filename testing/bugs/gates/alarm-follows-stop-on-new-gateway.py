#!/usr/bin/env python3
"""On an endpoint that two shards command, a new gateway is handed an alarm's move from before the latest stop.

rig/0 (zone a) and rig/1 (zone b) both command `gate`, whose gateway is restarting. A demand at rig/0 lapses, and its alarm
is `drive`. A second later rig/1 sends `stop`. The new gateway is told to go safe for that stop, and then to drive.
With --safety the alarm is a safety command. With --control the gateway is only paused, and the alarm is superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

PRIORITY = "safety" if "--safety" in sys.argv else "control"
RULE = f"""resumes = ["drive"]
[[synchronizer]]
name = "park"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = {{ send = "drive", to = "gate", deadline = "100ms", priority = "{PRIORITY}" }}
"""


def test():
    entries = rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
    c = Cluster(lab(), entries, RULE, zones="aaabbb")
    operator, moved = Button(c), 0
    for _ in range(3):
        if CONTROL:
            gateway = Gateway(c, "gate", "--count", "9")
            sleep(1)
            gateway.proc.send_signal(signal.SIGSTOP)
        else:
            # It takes one command, and leaves in good order.
            gateway = Gateway(c, "gate", "--count", "1")
            sleep(1)
            operator.must("rig/1", "plain", {"then": "send @gate beat control 500"}, "control")
            gateway.proc.wait(5)
        operator.must("rig/0", "beat", None, "control")
        sleep(1.2)
        stopped = now()
        operator.must("rig/1", "urgent", {"then": "send @gate stop safety 200"})
        sleep(0.5)
        if CONTROL:
            gateway.proc.send_signal(signal.SIGCONT)
        else:
            gateway = Gateway(c, "gate", "--count", "1")
        sleep(4)
        named = [it["stands_for"]["kind"] for _, it in gateway.raw if it.get("stands_for")]
        say("since the stop:", gateway.show(stopped), "| go safe stood for:", named)
        moved += [it for it in gateway.since(stopped) if it != "ended"][-1:] == ["drive"]
    return moved


main(test, needs_lab=True)
