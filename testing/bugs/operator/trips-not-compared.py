#!/usr/bin/env python3
"""Trips are declared (step 7 of the upgrade), but the new rules file is not copied to one node. It should be refused.
--control copies the file to all three."""

from lib import *


def test():
    site = Site()
    with_trips = site.read("rules.toml")
    need("trips" in with_trips, "the starter has no trips")
    site.write("old-rules.toml", with_trips[: with_trips.rindex("[[synchronizer]]")])
    site.write(
        "node-0.toml",
        site.read("cluster.toml").replace("rules.toml", "rules.toml" if CONTROL else "old-rules.toml"),
    )
    site.start(0, args=["--cluster", "node-0.toml"])
    site.start(1, 2)
    if not site.is_ready(0, 1, 2, within=10):
        print("node-0 is refused")
        return False
    site.show("status")
    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/operator.key")
    time.sleep(1)
    safety = {"to": "crane/0", "priority": "safety", "within_ms": 5000}
    need(site.send({**safety, "kind": "stop"})[0].get("outcome") == "delivered", "no stop")
    resume = site.send({**safety, "kind": "resume", "backdate_ms": 3000})[0]
    print("a resume that dates from before the stop:", resume)
    lift = [
        {
            "to": "crane/0",
            "kind": kind,
            "message": {"container": "X"},
            "within_ms": 500,
            "priority": "control",
        }
        for kind in ("locked", "lift")
    ]
    print("a lift:", site.send(*lift)[1])
    time.sleep(0.3)
    print("the gateway:", [(line.get("event"), line.get("kind")) for _, line in gateway.lines])
    return resume.get("outcome") == "delivered"


main(test)
