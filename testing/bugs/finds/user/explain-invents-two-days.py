#!/usr/bin/env python3
"""After a short power cut, sends are refused as deadline_too_short, and explain says that they were days late.

--control: the nodes restart, and no host reboots."""

import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    cluster = Cluster(rigs(3) + MOTORS, TRIP)
    operator = Button(cluster)
    # Each actor passes messages to the next all the time, as a planner does.
    for _ in range(10):
        end = now() + 1
        while now() < end:
            for n in range(3):
                operator.post(
                    f"rig/{n}",
                    "plain",
                    {"then": f"send rig/{(n + 1) % 3} plain control 500"},
                    "control",
                    1000,
                )
            sleep(0.002)
        cluster.kill(0, 1, 2)
        if not CONTROL:
            cluster.boot(0, 1, 2)
        cluster.up()
        sleep(2)
        said = cluster.run("explain", "-n", "40").stdout
        wrong = [it for it in said.split("\n\n") if "day" in it]
        if wrong:
            say(f"after an outage of under {now() - end:.0f} s:")
            print(wrong[0])
            print(
                *[it for it in cluster.run("status").stdout.splitlines() if it.startswith("control")],
                sep="\n",
            )
            return True
        operator.sync()
    return False


main(test)
