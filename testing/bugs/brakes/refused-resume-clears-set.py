#!/usr/bin/env python3
"""A zone resume that nobody takes still tells the set's keeper that the zone runs, so a joiner drives into it.

rig/0 and rig/1 are in `yard`, which is stopped. A resume is broadcast, and fails. Then rig/2 joins and drives at `joined`.
  (default)   the resume's JSON has a field of the wrong type: missed, handler_failed
  --handler   its handler returns an error, as for a wrong badge: missed, handler_failed
  --one-key   its key may resume rig/0 alone: forbidden for rig/1
  --actor     an actor of another zone sends it during a cut of 1 s: refused, expired
  --control   no resume is sent
"""

from rig import *


def test():
    entries = (
        rigs(3, 'zone = "a"')
        + rigs(1, 'zone = "b"')
        + MOTORS
        + '[[set]]\nname = "yard"\nmembers = ["rig/0", "rig/1"]\nmay_join = ["rig/0", "rig/1", "rig/2"]\n'
    )
    c = Cluster(lab(), entries, TRIP, zones="aaabbb")
    gateways, operator = [Gateway(c, f"motor/{n}") for n in range(3)], Button(c)
    button = (
        Button(c, key=c.key("one", "--priority", "safety", "--target", "rig/0", "--kind", "resume"))
        if "--one-key" in sys.argv
        else operator
    )
    sleep(1)
    say("stop:", operator.must("yard", "stop", how="broadcast"))
    sleep(0.5)
    if CONTROL:
        pass
    elif "--actor" in sys.argv:
        c.cut_nodes([0, 1, 2], [3, 4, 5])
        operator.must("rig/3", "urgent", {"then": "broadcast yard resume safety 20"})
        sleep(1)
        c.heal()
        sleep(2)
        say("the sender is told:", operator.where("rig/3")["notes"][-3:])
    else:
        message = (
            {"then": "fail"} if "--handler" in sys.argv else {} if "--one-key" in sys.argv else {"zone": 7}
        )
        said = button.send("yard", "resume", message, how="broadcast")
        say("resume:", said)
        need(
            any(it["to"] == "rig/1" and it["outcome"] in ("missed", "refused") for it in said),
            "the resume did not fail",
        )
    sleep(0.5)
    asked = now()
    operator.must("rig/2", "plain", {"then": "join yard | drive 500"}, "control")
    wait_for("join", lambda: any("joined" in note for note in operator.where("rig/2")["notes"]))
    sleep(1)
    say("member rig/1:", operator.where("rig/1"))
    need(operator.where("rig/1")["stopped"], "the member is not stopped")
    say("joiner:", operator.where("rig/2"), "| its gateway:", gateways[2].show(asked))
    return "drive" in gateways[2].since(asked)


main(test, needs_lab=True)
