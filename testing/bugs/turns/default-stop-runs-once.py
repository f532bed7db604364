#!/usr/bin/env python3
"""A deaf gateway misses the command of its default stop among later ones. No further stop may undo the resume.

With --control it can hear throughout.
"""

from rig import *


def test():
    cluster = Cluster(rigs(1) + MOTORS, TRIP)
    button, gateway = Button(cluster), Gateway(cluster, "motor/0")
    button.until_delivered("rig/0", "resume", within=1000)
    button.post("rig/0", "stop", {"then": "fail"}, within=2000)
    wait_for("trip", lambda: "trip" in gateway.since(0))
    if not CONTROL:
        cluster.cut(*(f"udp dport {port}" for port in udp_ports(gateway.proc.pid)))
    wait_for("default stop", lambda: button.where("rig/0")["stopped"], 30)
    for _ in range(8):
        sleep(0.3)
        button.until_delivered("rig/0", "resume", {"then": "send @motor/0 slow safety 100"}, within=1000)
    sleep(0.3)
    cluster.heal()

    def has_settled():
        button.send("rig/0", "plain", {"then": "drive 2000"}, "control", 2000)
        return "drive" in gateway.since(0) or button.where("rig/0")["stopped"]

    wait_for("a move or a stop", has_settled, 30)
    return button.where("rig/0")["stopped"]


main(test)
