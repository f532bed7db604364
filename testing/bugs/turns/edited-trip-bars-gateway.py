#!/usr/bin/env python3
"""A gateway that owes a default stop when its trip leaves the rules file passes no command again, and is not told.

The nodes are stopped to edit the file. A button is pressed while the last one is still up, so the gateway is tripped.
  (default)   the trip is removed
  --rename    the trip now has another message
  --control   the file stays as it was
"""

from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    gateway, b = Gateway(c, "motor/0"), Button(c)
    b.do("rig/0", "drive 500")
    wait_for("drive", lambda: "drive" in gateway.since(0))
    for n in (0, 1):
        c.nodes[n].terminate()
        c.nodes[n].wait()
    b.send("rig/0", "stop", within=20)
    wait_for("trip", lambda: "trip" in gateway.since(0))
    sleep(0.3)
    c.down()
    if not CONTROL:
        other = TRIP.replace(
            '"stop", resume = "resume"', '"brake", default = { on = true }, resume = "release"'
        )
        c.edit("rules.toml", TRIP, other if "--rename" in sys.argv else "# None.\n")
    c.up()
    sleep(3)
    b, began = Button(c), now()
    # All that an operator can do.
    b.until_delivered("rig/0", "stop")
    sleep(0.3)
    b.until_delivered("rig/0", "resume")
    b.until_delivered("rig/0", "brake", {"on": True})
    sleep(0.3)
    b.until_delivered("rig/0", "release", {"on": False})
    for _ in range(15):
        b.do("rig/0", "drive 500")
        sleep(0.7)
    state = b.where("rig/0")
    say("gateway:", gateway.since(began), "| latch:", state["stopped"], "| last report:", state["notes"][-1:])
    need(not state["stopped"], "the actor is stopped")
    return not {"drive", "ended"} & set(gateway.since(began))


main(test)
