#!/usr/bin/env python3
"""A timer for `resume` that was set before the trip was declared undoes a stop that came long after it was set.

The timer is for 20 s. The trip is added by the two rolling restarts. A button stops the machine before the timer is due.
  --control   the trip is declared from the start, and the nodes restart all the same
"""

from rig import *

WAIT = 20


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP if CONTROL else "# None.\n")
    Button(c).do("rig/0", f"timer resume {WAIT * 1000} slack=0")
    began = now()
    replace_rules(c, TRIP)
    gateway, b = Gateway(c, "motor/0"), Button(c, "--braked")
    stopped = now()
    say(f"stop, {stopped - began:.1f} s after the timer was set:", b.must("rig/0", "stop", within=1000))
    need(now() < began + WAIT - 2 and b.where("rig/0")["stopped"], "the restarts took too long")
    wait_for(
        "end of the timer",
        lambda: (state := b.where("rig/0")) and (reports(state) or times(state["turns"], "resume")),
        2 * WAIT,
    )
    Button(c).do("rig/0", "drive 500")
    sleep(0.5)
    state = b.where("rig/0")
    say(
        "turns:",
        [text for text, _ in state["turns"]],
        "| reports:",
        reports(state),
        "| gateway:",
        gateway.show(stopped),
    )
    return not state["stopped"]


main(test)
