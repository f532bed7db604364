#!/usr/bin/env python3
"""`check` passes a watchdog whose stop to an endpoint can never be sent, and says that it is sent.

rig/3's watchdog stops motor/0. rig/0, which owns that, shares its shard. With --control no trip is declared.
"""

from rig import *

RULE = """[[synchronizer]]
name = "watchdog"
scope = ["rig/3"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "stop", to = "motor/0", priority = "safety", deadline = "200ms" }
"""


def test():
    c = Cluster(lab(), rigs(4) + MOTORS, RULE, start=False)
    open(c.dir + "/rules.toml", "w").write(RULE if CONTROL else RULE + TRIP)
    checked = c.run("check")
    say(
        "check exits",
        checked.returncode,
        [line for line in checked.stdout.splitlines() if "watchdog" in line],
    )
    if checked.returncode:
        return False
    for n in range(3):
        c.start(n)
    c.healthy()
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    began = now()
    operator.must("rig/3", "beat", None, "control")
    sleep(2)
    say("gateway:", gateway.show(began), "| rig/3:", operator.where("rig/3")["notes"])
    return not gateway.since(began)


main(test, needs_lab=True)
