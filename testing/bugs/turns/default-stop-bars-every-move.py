#!/usr/bin/env python3
"""After a restore, a machine with a trip and a second stop takes no move of any key or priority until its resume.

No handler reads the latch. With --control the nodes only restart, and every move must pass.
"""

from rig import *

RULES = """interlock = [
    { name = "zone", message = "drive", after = "stop", until = "resume", key = "zone" },
    { name = "door", message = "plain", after = "enter", until = "exit" },
]
"""


def test():
    cluster = Cluster(rigs(1) + MOTORS, TRIP + RULES)
    for source, target in [("data", "backup"), ("backup", "data")][: 2 - CONTROL]:
        cluster.down()
        for n in cluster.nodes:
            cluster.copy(f"{source}/n{n}", f"{target}/n{n}")
        cluster.up()
        cluster.release()
    button, gateway = Button(cluster), Gateway(cluster, "motor/0")

    def moves():
        keyed = button.send("rig/0", "drive", {"zone": "7"}, "control", 500)[-1]["outcome"] == "delivered"
        button.until_delivered(
            "rig/0", "plain", {"then": "send @motor/0 drive control 2000"}, "control", 2000
        )
        sleep(0.5)
        button.until_delivered("rig/0", "urgent", {"then": "send @motor/0 slow safety 2000"}, within=2000)
        sleep(0.5)
        say(passed := {"keyed": keyed, **{it: it in gateway.since(0) for it in ["drive", "slow"]}})
        return passed.values()

    if not CONTROL:
        if any(moves()):
            return True
        button.until_delivered("rig/0", "resume", within=1000)
    wait_for("every move", lambda: all(moves()), 30)


main(test)
