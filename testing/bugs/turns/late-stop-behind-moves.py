#!/usr/bin/env python3
"""Safety moves and a stop pile up while a gateway is cut off. The stop is late, so none of the moves may be handed over.

With --control there is no stop, and the moves are handed over or expire.
"""

from rig import *


def test():
    cluster = Cluster(rigs(1) + MOTORS)
    button, gateway = Button(cluster), Gateway(cluster, "motor/0")
    cluster.cut_client(gateway)
    began = now()
    for _ in range(20):
        move = "send @motor/0 drive safety 9000|" + "x" * 4000
        button.until_delivered("rig/0", "urgent", {"then": move}, within=2000)
    if not CONTROL:
        button.until_delivered("rig/0", "stop", within=2000)
    sleep(0.5)
    cluster.heal()
    wait_for("signal", lambda: gateway.since(began), 60)
    sleep(1)
    say("the gateway:", gateway.show(began))
    return not CONTROL and "drive" in gateway.since(began)


main(test)
