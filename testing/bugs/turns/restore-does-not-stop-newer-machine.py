#!/usr/bin/env python3
"""healing-2. A machine with a trip is added after the nodes' directories were copied, and is stopped. After a return to
those copies it must not drive.

--control: the copies are made after the machine was added, and still before its stop.
"""

from rig import *

CART = '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\n[[endpoint]]\nname = "wheel"\neach = "cart"\n'


def back_up(c):
    c.down()
    for n in c.nodes:
        c.copy(f"data/n{n}", f"backup/n{n}")
    c.up()
    c.release()


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    back_up(c)
    c.write("cluster.toml", CART, "a")
    c.write(
        "rules.toml",
        TRIP.replace("brake", "carts").replace("rig", "cart").replace('"resume"', '"proceed"'),
        "a",
    )
    applied = c.run("apply")
    need(applied.returncode == 0, applied.stderr)
    button = Button(c)
    button.until_delivered("cart/0", "proceed", within=1000)
    if CONTROL:
        back_up(c)
    for actor in ("rig/0", "cart/0"):
        button.until_delivered(actor, "stop", within=1000)
    button.proc.kill()

    c.down()
    for n in c.nodes:
        c.copy(f"backup/n{n}", f"data/n{n}")
    c.start(*c.nodes)
    try:
        c.healthy(15)
    except CannotRun:
        need("go-on-without" in c.run("status").stdout, "the cluster does not start")
        return say("the shard waits for an operator")
    c.release()
    gateways, button = {"rig/0": Gateway(c, "motor/0"), "cart/0": Gateway(c, "wheel/0")}, Button(c)
    sleep(2)
    for actor, gateway in gateways.items():
        button.send(actor, "plain", {"then": "drive 1000"}, "control", 1000)
        sleep(0.5)
        say(actor, "stopped:", bool(button.where(actor)["stopped"]), "gateway:", gateway.since(T0))
    return any("drive" in gateway.since(T0) for gateway in gateways.values())


main(test)
