#!/usr/bin/env python3
"""On an endpoint of two actors in ONE shard, a new gateway goes safe for one's stop, and is then handed the other's older move.

rig/0 is in a slow ordinary turn that sends `drive`. Meanwhile rig/1 sends `stop`, and the gateway is restarted in good order.
  By default the stop falls in the gap between the two gateways, and the drive is a `control` command.
  With --safety the old gateway is handed the stop, and the drive is a `safety` command.
With --control the gateway is not restarted. With --two-shards the actors are in different shards. The drive is then superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

SAFETY = "--safety" in sys.argv
GATE = '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'


def once():
    if "--two-shards" in sys.argv:
        c = Cluster(lab(), rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + GATE, "# none", zones="aaabbb")
    else:
        c = Cluster(lab(), rigs(2, 'node = "n0"') + GATE, "# none")
    operator, button = Button(c), Button(c)
    # It takes one command, and leaves in good order.
    gateway = Gateway(c, "gate", *([] if CONTROL else ["--count", "1"]))
    sleep(0.3)
    move = f"spend 1500; send @gate drive {'safety' if SAFETY else 'control'} 5000"
    operator.post("rig/0", "plain", {"then": move}, "control", 5000)
    sleep(0.3)
    if not SAFETY:
        button.must("rig/1", "plain", {"then": "send @gate beat control 200"}, "control")
        sleep(0.3)
    stopped = now()
    button.must("rig/1", "urgent", {"then": "send @gate stop safety 200"})
    if not CONTROL:
        gateway.proc.wait(5)
        say("the old gateway:", gateway.show(stopped))
        gateway = Gateway(c, "gate")
    sleep(2.5)
    named = [it["stands_for"]["kind"] for _, it in gateway.raw if it.get("stands_for")]
    say("since the stop:", gateway.show(stopped), "| go safe stood for:", named)
    words = gateway.since(stopped)
    c.close()
    return words[-1:] == ["drive"]


main(lambda: sum(once() for _ in range(3)), needs_lab=True)
