#!/usr/bin/env python3
"""With no fault, a stop ends a periodic timer for good, though that is within its slack and no rule holds it.

Each rig renews a timer every 100 ms, whose turn is the permit to `drive`. A stop revokes the permit. Every rig is
stopped and resumed five times. A timer waits for the next tick once it is due, and a stop in that time supersedes it.
  --control   the permit has no `revoked_by`
"""

import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/timers")
from rig import *

RIGS = [f"rig/{n}" for n in range(30)]
REVOKED = "" if CONTROL else ', revoked_by = "stop"'
RULES = f"""[[synchronizer]]
name = "permit"
scope = ["rig"]
requires = [{{ message = "drive", after = "plain", within = "300ms"{REVOKED} }}]
"""


def test():
    c = Cluster(rigs(len(RIGS)) + MOTORS, RULES)
    button = Button(c)
    for rig in RIGS:
        button.do(rig, "tick 100")
    for rig in RIGS * 5:
        sleep(random.uniform(0, 0.02))
        button.must(rig, "stop")
        button.must(rig, "resume")
    sleep(1)
    states = {rig: button.where(rig) for rig in RIGS}
    dead = [rig for rig, state in states.items() if times(state["notes"], "tick")[-1] < now() * 1000 - 900]
    dead = [rig for rig in dead if any("Superseded" in it for it in reports(states[rig]))]
    say(f"{len(dead)} of {len(RIGS)} timers have ended")
    for rig in dead[:1]:
        say(
            rig,
            [it for it in reports(states[rig]) if "motor" not in it],
            button.send(rig, "drive", None, "control"),
        )
    return dead


main(test)
