#!/usr/bin/env python3
"""A carrier turns back during a crossing, and calls that off: it ends in neither set, and no zone's stop reaches it.

rig/1 is in `quay`, and crosses to `yard`. 0.3 s later it crosses back (join quay, leave yard), and its next turn, which
comes before `joined`, calls that off (leave quay). So it should stay in `yard`.
  --onward    it starts in no set, joins `yard`, crosses on to `quay` 0.3 s later, and calls that off after another 0.3 s
  --control   the join of `yard` is confirmed first
"""

from rig import *


def test():
    onward = "--onward" in sys.argv
    c = Cluster(
        rigs(2)
        + MOTORS
        + changing("quay", '"rig/0"' if onward else '"rig/0", "rig/1"')
        + changing("yard", '"rig/0"'),
        TRIP,
    )
    gateway, b = Gateway(c, "motor/1"), Button(c)
    b.do("rig/1", "join yard" if onward else "join yard; leave quay")
    sleep(2.5 if CONTROL else 0.3)
    if onward:
        b.do("rig/1", "join quay; leave yard")
        sleep(0.3)
    else:
        b.post("rig/1", "plain", {"then": "join quay; leave yard"}, "control", 2000)
    b.do("rig/1", "leave quay")
    sleep(3)
    state, began = b.where("rig/1"), now()
    need(
        state["counts"].get("joined", 0) == int(CONTROL) or not CONTROL and state["counts"].get("joined"),
        f"{state}",
    )
    stopped = {zone: b.reached(zone, "stop", {"zone": zone}) for zone in ("quay", "yard")}
    b.do("rig/1", "drive 500")
    sleep(0.3)
    say(
        "`joined` turns:",
        state["counts"].get("joined", 0),
        "| stops reach",
        stopped,
        "| rig/1's gateway:",
        gateway.show(began),
    )
    return not state["counts"].get("joined") and not any("rig/1" in it for it in stopped.values())


main(test)
