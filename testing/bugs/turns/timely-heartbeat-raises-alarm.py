#!/usr/bin/env python3
"""A heartbeat is delivered inside its watchdog's limit, but as a member of a group whose verdict comes after it. The alarm runs.

The limit is 500 ms. The second heartbeat comes after 300 ms, with a member that takes 350 ms.
  --control   that member takes 10 ms
"""

from rig import *

RULES = """[[synchronizer]]
name = "watch"
scope = ["rig/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "500ms"
cancelled_by = "exit"
otherwise = { send = "stop", with = { zone = "silence" }, deadline = "20ms" }
"""


def test():
    c = Cluster(rigs(2) + MOTORS, RULES)
    gateway, b = Gateway(c, "motor/0"), Button(c)
    b.must("rig/0", "beat", {"then": "stamp first"}, "control")
    began = now()
    sleep(0.3)
    members = [
        {"to": "rig/0", "kind": "beat", "message": {"then": "stamp second"}},
        {"to": "rig/1", "kind": "slow", "message": {"then": f"spend {10 if CONTROL else 350}"}},
    ]
    line = b.write(json.dumps({"atomic": members, "priority": "control", "within_ms": 5000}))
    b.sync()
    need(b.out[line][0]["outcome"] == "delivered", b.out[line])
    b.must("rig/0", "exit", {"then": "stamp parked"}, "control")
    state = b.where("rig/0")
    first, second, parked = (state["counts"][it] for it in ("first", "second", "parked"))
    say(
        f"turns that counted: beat at 0, beat at {second - first}, cancel at {parked - first} ms | safety turns:",
        state["turns"],
        "| gateway:",
        gateway.show(began),
    )
    need(second - first < 480 and parked - second < 480, "there was a true silence")
    return state["turns"]


main(test)
