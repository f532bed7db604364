#!/usr/bin/env python3
"""When a fade ends, the gateway is handed moves from before a `Delivered` stop, and only later told to go safe.

A machine with a trip is sent a `drive` every 50 ms, each good for 900 ms. Its gateway's link goes down, and half a
second later a stop is `delivered`. The link returns 100 to 400 ms after that. With --control the link stays up.
--stock does the same with the stock quay, whose `bring` is good for 100 ms. That shows it in about one stop of ten.
"""

import random

from rig import *

STOCK = "--stock" in sys.argv
ACTOR, ENDPOINT, MOVE, FIELDS = (
    ("carrier/0", "drive/0", "bring", {"container": "A", "crane": "crane/0"})
    if STOCK
    else ("rig/0", "motor/0", "drive", {"then": "900"})
)
TRIES, GAP, FADE, MARGIN = (100, 0.005, (0.01, 0.06), 0.025) if STOCK else (20, 0.05, (0.1, 0.4), 0.05)


def test():
    c = Cluster(stock()) if STOCK else Cluster(lab(), rigs(1) + MOTORS, TRIP)
    gateway, operator, moved = Gateway(c, ENDPOINT), Button(c), 0
    for _ in range(TRIES):
        operator.until_delivered(ACTOR, "resume")
        sleep(0.2)
        if not CONTROL:
            c.cut_client(gateway)
        for _ in range(10):
            operator.post(ACTOR, MOVE, FIELDS, "control", 100)
            sleep(GAP)
        outcome = operator.send(ACTOR, "stop", within=20)[0]["outcome"]
        stopped = now()
        sleep(random.uniform(*FADE))
        c.heal()
        sleep(FADE[1] + 0.2)
        if outcome == "delivered" and MOVE in gateway.since(stopped + MARGIN):
            say("after a delivered stop:", gateway.show(stopped))
            moved += 1
    say(f"the machine moved after {moved} of {TRIES} stops")
    return moved


main(test, needs_lab=not STOCK)
