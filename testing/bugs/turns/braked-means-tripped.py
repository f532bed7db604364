#!/usr/bin/env python3
"""A stop is called braked only if both of its actor's gateways were handed its trip.

First one gateway hears only one node, each in turn. Then it hears none, while the button repeats its stop and the other
gateway answers late. With --control there are no faults.
"""

from rig import *


def test():
    cluster = Cluster(rigs(2, 'node = "n0"') + MOTORS + MOTORS.replace("motor", "winch"), TRIP)
    gateways = motor, winch = Gateway(cluster, "motor/0"), Gateway(cluster, "winch/0")
    button, other = Button(cluster, "--braked"), Button(cluster)
    ports = lambda client: "{" + ",".join(map(str, udp_ports(client.proc.pid))) + "}"
    claims = 0

    def count(line):
        button.sync()
        return sum(it.get("not_braked") == [] for it in button.out[line])

    for heard in range(3):
        if not CONTROL:
            cluster.cut(f"ip saddr != {cluster.ip(heard)} udp dport {ports(winch)}")
        claims += count(button.post("rig/0", "stop", within=3000))
        cluster.heal()
    if not CONTROL:
        cluster.cut_client(winch)
        motor.proc.send_signal(signal.SIGSTOP)
        cluster.cut(f"udp dport {ports(button)}")
    line = button.post("rig/0", "stop", within=3000)
    for _ in range(15):
        other.post("rig/1", "stop")
        sleep(0.1)
    if not CONTROL:
        winch.proc.send_signal(signal.SIGSTOP)
    cluster.heal()
    motor.proc.send_signal(signal.SIGCONT)
    claims += count(line)
    # A gateway's client answers before its program prints, so the last lines may still be on their way.
    trips, end = lambda: min(it.since(T0).count("trip") for it in gateways), now() + 10
    while trips() < claims and now() < end:
        sleep(0.1)
    say(f"{claims} stops were called braked, and each gateway had at least {trips()} trips")
    return trips() < claims


main(test)
