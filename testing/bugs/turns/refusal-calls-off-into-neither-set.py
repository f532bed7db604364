#!/usr/bin/env python3
"""A crossing is called off in `outcome`, because a message of the crossing's turn was refused. The carrier ends in neither set.

rig/1 is in `quay`. One turn writes 1 MB, joins `yard`, leaves `quay`, and tells rig/0 with 5 ms to go, which is refused in the
same job as `deadline_too_short`. Its `outcome` then leaves `yard`, which should keep it in `quay`.
  --overload  the turn is small. It sends rig/0 twenty bulk messages, just after rig/0 has refused a neighbour's as `overloaded`.
  --control   the same refusal comes through the log: the turn is small and the message has no time at all, or with --overload,
              the neighbour has sent nothing
"""

from rig import *


def test():
    c = Cluster(
        rigs(1, 'node = "n0"')
        + rigs(2, 'node = "n1"')
        + MOTORS
        + changing("quay", '"rig/0", "rig/1"')
        + changing("yard", '"rig/0"'),
        TRIP,
    )
    gateway, b = Gateway(c, "motor/1"), Button(c)
    cross = "join yard; leave quay; on-report leave yard; "
    if "--overload" in sys.argv:
        work = "send rig/0 slow bulk 1000; "
        if not CONTROL:
            b.do("rig/2", work * 4)
            wait_for("refusal", lambda: b.where("rig/2")["notes"])
        b.do("rig/1", cross + work * 20)
    else:
        b.do(
            "rig/1",
            cross + ("send rig/0 plain control 0" if CONTROL else "grow 1000000; send rig/0 plain control 5"),
            5000,
        )
    sleep(3)
    state, began = b.where("rig/1"), now()
    need(
        state["notes"] and "Refused" in state["notes"][0] and not state["counts"],
        f"the crossing was not called off: {state}",
    )
    stopped = {zone: b.reached(zone, "stop", {"zone": zone}) for zone in ("quay", "yard")}
    b.do("rig/1", "drive 500")
    sleep(0.3)
    say(state["notes"][0], "| stops reach", stopped, "| rig/1's gateway:", gateway.show(began))
    return not any("rig/1" in it for it in stopped.values())


main(test)
