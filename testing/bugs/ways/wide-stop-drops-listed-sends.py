#!/usr/bin/env python3
"""An actor broadcasts bulk with 20 s to 20,000 desks, and that turn counts. Then its safety turn stops 300 cranes.
No desk is sent any safety message. --control stops 200 cranes."""

import sys

sys.dont_write_bytecode = True
from desks import *


def has_bug():
    site = start(20000, cranes=300)
    client, button, lost = site.spawn("send"), site.spawn("send"), 0
    cranes = 200 if CONTROL else 300
    stops = part("stop", cranes, "safety", 500, spread=cranes)
    time.sleep(1)
    for _ in range(3):
        del client.lines[:]
        client.say(plan(part("broadcast", bytes=1000, told=True), to="boss/0"))
        while not client.lines:
            time.sleep(0.0005)
        button.say(plan(stops, to="boss/0", kind="alert", priority="safety"))
        time.sleep(2.5)
        reports = {what: count for what, (count, _) in ask(site, 0, "boss")["reports"].items()}
        print(
            "the plan:",
            word(client.lines[0]),
            " its reports:",
            reports,
            " desk/19999 has had",
            ask(site, 19999)["notes"],
        )
        lost += "note Missed(Superseded)" in reports
    return lost > 0


main(has_bug)
