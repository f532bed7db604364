#!/usr/bin/env python3
"""A safety command from an ordinary turn vanishes, with no "go safe", if a safety turn wrote to the endpoint meanwhile.

An ordinary turn of 40 ms finds a hazard and sends `stop` to its endpoint with the priority safety. While it runs, a
`resume` comes, whose handler tells the endpoint so, as the stock crane's does. With --control the resume comes first.
"""

from rig import *


def test():
    c = Cluster(lab(), rigs(1) + MOTORS, TRIP)
    gateway, planner, button, lost = Gateway(c, "motor/0"), Button(c), Button(c), 0
    resume = lambda: button.must("rig/0", "resume", {"then": "send @motor/0 resume safety 100"})
    for _ in range(5):
        began = now()
        if CONTROL:
            resume()
        planner.post("rig/0", "plain", {"then": "spend 40; send @motor/0 stop safety 500"}, "control", 900)
        if not CONTROL:
            sleep(0.025)
            resume()
        planner.sync()
        sleep(1)
        turn = planner.out[planner.lines - 1][0]["outcome"]
        say(
            "the turn is",
            turn,
            "| gateway:",
            gateway.show(began),
            "| actor:",
            planner.where("rig/0")["notes"][-1:],
        )
        lost += turn == "delivered" and not {"stop", "go_safe", "trip"} & set(gateway.since(began))
    say(lost, "of 5 safety commands vanished")
    return lost


main(test, needs_lab=True)
