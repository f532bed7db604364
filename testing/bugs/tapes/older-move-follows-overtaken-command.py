#!/usr/bin/env python3
"""A gateway forgets when an actor's stop was made, and is then handed another actor's older move.

rig/0 and rig/1 both command `gate`. In this order:
  1. rig/0's turn in a group sends a safety command. The group's other member takes 90 ms, so that turn counts late.
  2. rig/1 begins a slow turn that sends `drive`.
  3. A safety turn of rig/0 sends `stop`, which the gateway is handed.
  4. The group counts. Its command has been overtaken, and leaves a "go safe" with the time of step 1.
  5. rig/1's turn ends, and the gateway is handed its drive.
With --control the group sends nothing, and the drive is superseded.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

GATE = '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'


def test():
    c = Cluster(lab(), "".join(rigs(1, f'node = "n{n}"') for n in range(3)) + GATE, "# none")
    planner, operator, button, gateway = Button(c), Button(c), Button(c), Gateway(c, "gate")
    thens = {"rig/0": "note idle" if CONTROL else "send @gate beat safety 900", "rig/2": "spend 90"}
    members = [{"to": to, "kind": "plain", "message": {"then": then}} for to, then in thens.items()]
    moved = 0
    for trial in range(20):
        sleep(0.3)
        planner.write(json.dumps({"ordered": members, "priority": "control", "within_ms": 1000}))
        sleep(0.12 + 0.01 * (trial % 10))
        operator.post("rig/1", "plain", {"then": "spend 300; send @gate drive control 3000"}, "control", 3000)
        sleep(0.025)
        stopped = now()
        button.must("rig/0", "urgent", {"then": "send @gate stop safety 200"})
        sleep(1)
        say("since the stop:", gateway.show(stopped))
        # A drive's 3 s run from the start of its turn, which may have come after the stop.
        drives = [(at, it) for at, it in gateway.raw if at >= stopped and it.get("kind") == "drive"]
        began = [at + it["time_left_ms"] / 1000 - 3 - stopped for at, it in drives]
        say("its turn began, in s after the stop:", began)
        moved += "stop" in gateway.since(stopped) and any(it < 0 for it in began)
    return moved


main(test, needs_lab=True)
