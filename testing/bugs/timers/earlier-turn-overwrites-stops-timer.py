#!/usr/bin/env python3
"""An ordinary turn that began before a stop replaces the safety timer that the stop then sets. Nobody is told.

The ordinary turn sets the timer for an hour, and then works for 300 ms, within its budget. The stop sets it for 600 ms.
  --control   the stop comes after that turn has counted
"""

from rig import *


def test():
    c = Cluster(rigs(3) + MOTORS)
    b, button, lost = Button(c), Button(c), 0
    _gateways = [Gateway(c, f"motor/{n}") for n in range(3)]
    for actor in "rig/0", "rig/1", "rig/2":
        b.post(actor, "slow", {"then": "timer urgent 3600000; note set; spend 300"}, "control", 2000)
        b.sync() if CONTROL else sleep(0.15)
        button.must(actor, "stop", {"then": "timer urgent 600"})
        b.sync()
        sleep(2)
        state = b.where(actor)
        (began,), (stopped,) = times(state["notes"], "set"), times(state["turns"], "stop")
        need(began < stopped, "the stop came first")
        say(
            f"{actor} set its timer {stopped - began:.0f} ms before the stop | safety turns:",
            [text for text, _ in state["turns"]],
            "| reports:",
            reports(state),
        )
        lost += not times(state["turns"], "urgent")
    return lost


main(test)
