#!/usr/bin/env python3
"""Safety timers with a wait of 12 s and a deadline of 20 ms do not run on an idle cluster (--control: a wait of 1 s)."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "timers"))
from rig import *


def test():
    wait = 1000 if CONTROL else 12000
    c = Cluster(rigs(4) + MOTORS, TRIP)
    b = Button(c)
    for n in range(4):
        b.do(f"rig/{n}", f"timer stop {wait} deadline=20")
    sleep(wait / 1000 + 1.5)
    states = [b.where(f"rig/{n}") for n in range(4)]
    for it in states:
        say("stopped:", it["stopped"], reports(it))
    return not any(it["stopped"] for it in states)


main(test)
