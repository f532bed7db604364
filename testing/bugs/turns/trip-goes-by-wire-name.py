#!/usr/bin/env python3
"""One type has the names `brake` and `release`, chosen by its field `on`. Trips go by the name that its JSON came under.

(default)   {"on": true} under `release` is a `brake`. With two nodes down it trips nothing.
--release   {"on": false} under `brake` is a `release`. It is delivered, but trips the gateway, whose default stop latches the actor.
--control   each is sent under its own name
"""

from rig import *


def test():
    c = Cluster(
        rigs(1) + MOTORS,
        TRIP.replace('"stop", resume = "resume"', '"brake", default = { on = true }, resume = "release"'),
    )
    gateway, b = Gateway(c, "motor/0"), Button(c, "--braked")
    if "--release" in sys.argv:
        b.must("rig/0", "brake", {"on": True})
        sleep(0.5)
        began = now()
        say(b.must("rig/0", "release" if CONTROL else "brake", {"on": False}))
        sleep(1)
        state = b.where("rig/0")
        say("gateway:", gateway.show(began), "| turns:", state["turns"], "| latch:", state["stopped"])
        return state["stopped"]
    name = "brake" if CONTROL else "release"
    b.must("rig/0", name, {"on": True})
    need(b.where("rig/0")["turns"] == ["brake"], "it does not count as a brake")
    sleep(0.5)
    b.must("rig/0", "release", {"on": False})
    c.kill(0, 1)
    began = now()
    say(b.send("rig/0", name, {"on": True}))
    sleep(1)
    say("gateway:", gateway.show(began))
    return "trip" not in gateway.since(began)


main(test)
