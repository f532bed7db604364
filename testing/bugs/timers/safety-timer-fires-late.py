#!/usr/bin/env python3
"""A safety timer does not fire "as soon as it is due", but a tenth of its delay later. The cluster is idle and has no fault.

Three actors each set a safety timer for their stop, of 0.5, 5 and 20 s. Late is more than 20 ms beyond the 0.2% for drift.
  --control   the timers have `.slack(0)`
"""

from rig import *


def test():
    c = Cluster(rigs(3) + MOTORS)
    b, waits, late = Button(c), (500, 5000, 20000), 0
    gateways = [Gateway(c, f"motor/{n}") for n in range(3)]
    for n, wait in enumerate(waits):
        b.do(f"rig/{n}", f"note set; timer stop {wait}" + " slack=0" * CONTROL)
    sleep(23)
    for n, wait in enumerate(waits):
        state = b.where(f"rig/{n}")
        need(times(state["turns"], "stop"), "a timer did not fire")
        due = times(state["notes"], "set")[0] + wait
        by = times(state["turns"], "stop")[0] - due
        say(
            f"{wait} ms: its turn is {by:.1f} ms late | the gateway, since it was due:",
            gateways[n].show(due / 1000 - 0.001),
        )
        late += by > 20 + wait * 0.002
    return late


main(test)
