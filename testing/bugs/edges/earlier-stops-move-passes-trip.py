#!/usr/bin/env python3
"""A move that an earlier stop's turn sent is handed over after a later trip, while that trip is open.

Two trips are declared. The handler of `halt` (a controlled stop) also sends a safety `drive`, as to lower a load.
The gateway is held up for a moment, two nodes die, and an emergency `stop` trips through the third.
--control sends the same `drive` from a safety turn of its own, right after the `halt`.
"""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "brakes"))
from rig import *

RULES = TRIP.replace("}]", '}, { message = "halt", resume = "go" }]')


def test():
    wrong = 0
    for _ in range(3):
        c = Cluster(lab(), rigs(1) + MOTORS, RULES)
        gateway, planner, button = Gateway(c, "motor/0"), Button(c), Button(c, "--braked")
        sleep(0.5)
        gateway.proc.send_signal(signal.SIGSTOP)
        t, move = now(), {"then": "send @motor/0 drive safety 1000"}
        planner.must("rig/0", "halt", None if CONTROL else move)
        if CONTROL:
            planner.must("rig/0", "urgent", move)
        sleep(0.01)
        c.kill(1, 2)
        line = button.post("rig/0", "stop", within=500)
        sleep(0.02)
        gateway.proc.send_signal(signal.SIGCONT)
        button.sync()
        sleep(1.5)
        handed = gateway.since(t)
        say(gateway.show(t), "| not braked:", button.out[line][0]["not_braked"])
        need(handed.count("trip") == 2, "both stops trip")
        wrong += handed[-1] == "drive"
        c.close()
    say(wrong, "of 3 were left moving")
    return wrong


main(test, needs_lab=True)
