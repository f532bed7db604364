#!/usr/bin/env python3
"""A zone stop that brakes by its trip alone is never told to the set's keeper, so a joiner drives into the stopped zone.

rig/0 is in `yard`, and `send --braked` stops the yard during a fault. When all is well again, rig/1 joins `yard`, and
drives when `joined` runs.
  (default)    two of the three nodes are killed, and started again a second later
  --pause      two are paused for 200 ms
  --partition  for 200 ms, two are cut off from the third and from the clients
  --control    no fault
"""

from rig import *


def test():
    entries = rigs(2) + MOTORS + '[[set]]\nname = "yard"\nmembers = ["rig/0"]\nmay_join = ["rig"]\n'
    c = Cluster(lab(), entries, TRIP)
    member, joiner, operator = Gateway(c, "motor/0"), Gateway(c, "motor/1"), Button(c)
    button = Button(c, "--braked")
    sleep(1)
    if CONTROL:
        mend = lambda: None
    elif "--pause" in sys.argv:
        c.pause(0, 1)
        mend = lambda: c.unpause(0, 1)
    elif "--partition" in sys.argv:
        two = f"{{{c.ip(1)},{c.ip(2)}}}"
        c.cut(f"ip saddr != {two} ip daddr {two}", f"ip saddr {two} ip daddr != {two}")
        mend = c.heal
    else:
        c.kill(0, 1)
        mend = lambda: (sleep(0.8), c.start(0), c.start(1))
    pressed = now()
    said = button.send("yard", "stop", how="broadcast", within=50)
    say("the button is told:", said)
    need({"not_braked": []} in said, "the stop did not brake")
    sleep(0.12)
    mend()
    wait_for("latch", lambda: operator.where("rig/0")["stopped"], 30)
    sleep(1)
    say("member:", operator.where("rig/0"), "| its gateway:", member.show(pressed))
    need(not operator.where("rig/1")["stopped"], "the joiner was stopped already")
    asked = now()
    operator.until_delivered("rig/1", "plain", {"then": "join yard | drive 500"}, "control")
    wait_for("join", lambda: any("joined" in note for note in operator.where("rig/1")["notes"]))
    sleep(1)
    say("joiner:", operator.where("rig/1"), "| its gateway:", joiner.show(asked))
    return "drive" in joiner.since(asked)


main(test, needs_lab=True)
