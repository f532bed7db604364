#!/usr/bin/env python3
"""Both zones restart. `status` gives each zone's command, and an order that waits for the east must not free the hold of
its next restart.

--control: the east only pauses while the order waits, so the order frees it.
"""

from rig import *

WEST, EAST = (0, 1, 2), (3, 4, 5)


def test():
    entries = rigs(1, 'zone = "west"') + rigs(1, 'zone = "east"') + MOTORS
    c = Cluster(entries, zones=("west",) * 3 + ("east",) * 3)
    commands = lambda: [hold["command"] for hold in c.status()["holds"]]
    both = [f"tidegate release restart --zone {zone}" for zone in ("east", "west")]

    def drives(n):
        gateway = Gateway(c, f"motor/{n}")
        Button(c).until_delivered(f"rig/{n}", "plain", {"then": "drive 5000"}, "control", 2000)
        sleep(1)
        return "drive" in gateway.since(T0)

    def restart(nodes):
        c.kill(*nodes)
        c.start(*nodes)

    def fails(what):
        say(what, commands())
        return True

    if commands() or c.run("release", "restart").returncode != 0:
        return fails("a first start needs an order")
    c.down()
    c.up()
    if commands() != both or not all(it in c.run("status").stdout for it in both):
        return fails("status does not give the commands")
    if c.run("release", "restart", "--zone", "north").returncode == 0:
        return fails("a zone that does not exist was released")
    if c.run("release", "restart", "--zone", "west").returncode != 0 or commands() != both[:1]:
        return fails("one zone's order has not freed just that zone")

    restart(WEST)
    c.healthy()
    c.pause(*EAST)
    order = c.spawn(["release", "restart"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    wait_for("release of the west", lambda: both[1] not in commands(), 40)
    c.unpause(*EAST) if CONTROL else restart(EAST)
    say(said := order.communicate()[0])
    c.healthy()
    if CONTROL:
        return order.returncode != 0 or bool(commands())
    if order.returncode == 0 or "began after" not in said or commands() != both[:1] or drives(1):
        return fails("the order has freed a later hold")
    c.release()
    wait_for("a move", lambda: drives(1), 30)


main(test)
