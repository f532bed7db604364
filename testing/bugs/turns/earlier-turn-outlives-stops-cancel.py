#!/usr/bin/env python3
"""A stop cancels a safety timer that an earlier ordinary turn sets. The timer runs all the same, after the stop.

The ordinary turn takes 200 ms, and sets a timer for 1 s that sends `drive`. The stop comes 100 ms into it, from another sender.
  --group     the turn takes no time, but is a member of a group whose other member takes 200 ms
  --control   the stop comes when the turn has counted
"""

from rig import *


def test():
    c = Cluster(rigs(2) + MOTORS, TRIP)
    gateway, planner, button = Gateway(c, "motor/0"), Button(c), Button(c)
    then = "timer urgent 1000; stamp began; {}count set | send @motor/0 drive control 200"
    if "--group" in sys.argv:
        members = [
            {"to": "rig/0", "kind": "plain", "message": {"then": then.format("")}},
            {"to": "rig/1", "kind": "slow", "message": {"then": "spend 200"}},
        ]
        line = planner.write(json.dumps({"atomic": members, "priority": "control", "within_ms": 5000}))
    else:
        line = planner.post("rig/0", "slow", {"then": then.format("spend 200; ")}, "control", 3000)
    sleep(0.5 if CONTROL else 0.1)
    began, sent = now(), time.time() * 1000
    button.must("rig/0", "stop", {"then": "cancel urgent"})
    planner.sync()
    need(planner.out[line][0]["outcome"] == "delivered", planner.out[line])
    sleep(1.5)
    state = button.where("rig/0")
    need(state["counts"]["began"] < sent, "the turn that counted began after the stop")
    say(
        f"the turn began {sent - state['counts']['began']:.0f} ms before the stop | safety turns:",
        state["turns"],
        "| gateway:",
        gateway.show(began),
    )
    return "urgent:timer" in state["turns"]


main(test)
