#!/usr/bin/env python3
"""A gateway whose safety traffic is dropped is braked, goes safe, and moves no more until that traffic passes again.

With --control nothing is dropped, and the machine keeps moving.
"""

from rig import *


def test():
    cluster = Cluster(rigs(1) + MOTORS)
    button, gateway = Button(cluster), Gateway(cluster, "motor/0")

    def drives(tries):
        began = now()
        for _ in range(tries):
            button.send("rig/0", "plain", {"then": "send @motor/0 drive control 300"}, "control", 300)
            sleep(0.3)
            if "drive" in gateway.since(began):
                return True
        return False

    def brakes(began, seconds):
        while now() < began + seconds and not {"stop", "go_safe"} & set(gateway.since(began)):
            sleep(0.05)
        say("the gateway:", gateway.show(began))
        return bool({"stop", "go_safe"} & set(gateway.since(began)))

    need(drives(100), "no drive at first")
    began = now()
    if CONTROL:
        sleep(12)
        return not drives(100)
    cluster.cut("udp dport {" + ",".join(map(str, udp_ports(gateway.proc.pid))) + "} ip dscp 46")
    if not brakes(began, 60) or drives(5):
        return True
    began = now()
    button.until_delivered("rig/0", "stop")
    if not brakes(began, 30):
        return True
    cluster.heal()
    return not drives(100)


main(test)
