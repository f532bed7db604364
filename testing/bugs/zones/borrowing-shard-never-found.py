#!/usr/bin/env python3
"""A shard that borrows nodes from another zone serves on two of them, and a new stop button, a new gateway and another zone's
actors never find it.

rig/0 lives on n0, which is alone in its zone, and borrows n1 and n2. Those are replaced by n3 and n4, and retired. Then n0 dies.
A button that was connected all along still reaches rig/0. The newcomers' keys also name rig/1, of a third zone, so they do connect.
  --control   n0 is in the zone of n1 to n4
"""

from common import *


def test():
    zones = ["yard" if CONTROL else "pier"] + ["yard"] * 4 + ["quay"] * 3
    entries = rigs(1, 'node = "n0"') + rigs(1, 'node = "n5"') + MOTORS
    c = Cluster(entries, TRIP, zones, 'placement = "ring"')
    need(c.members() == ["n0", "n1", "n2"], f"it starts on {c.members()}")
    button_key = c.key("button", "--priority", "safety", "--target", "rig", "--kind", "stop")
    gateway_key = c.key("gateway", "--endpoint", "motor/0", "--endpoint", "motor/1")
    old = Button(c)
    replace(c, 1, 3), replace(c, 2, 4)
    need(sorted(c.members()) == ["n0", "n3", "n4"], f"it is on {c.members()}")
    sleep(NEWS_LASTS)
    c.kill(0)
    sleep(5)
    old.must("rig/0", "urgent", within=500)
    say("it serves; status:", json.loads(c.run("status", "--json").stdout)["shards"][0])

    began, gateway, new = now(), Gateway(c, "motor/0", key=gateway_key, wait=False), Button(c, key=button_key)
    outcomes = []
    while now() < began + 20:
        old.do("rig/1", "send rig/0 stop:actor safety 1000")
        outcomes.append(new.send("rig/0", "stop", {"zone": "button"}, within=1000)[0].get("outcome"))
        sleep(1)
    say("a new button's stops:", {it: outcomes.count(it) for it in outcomes})
    say("a new gateway:", gateway.show(began)[:100])
    say(f"rig/1 sent {len(outcomes)} stops, and was last told:", old.where("rig/1")["notes"][-1:])
    stopped = old.where("rig/0")["stopped"]
    say("rig/0 has been stopped by", stopped)
    return stopped != ["actor", "button"] or "attached" not in gateway.since(began)


main(test)
