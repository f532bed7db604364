#!/usr/bin/env python3
"""A set's resume is delivered to every member, and nobody sends another stop. A member that was still entering then gets
the default stop from an answer that is older than the resume, and keeps the whole set stopped. It is a race.

(default)   the set has just been added by an edit, and is resumed about a second after the start
--join      the set was stopped, and is resumed about a second after actors have asked to join
--control   either, but the resume comes after three seconds
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

JOIN = "--join" in sys.argv
MEMBERS = [f"rig/{n}" for n in range(3)]


def attempt(wait):
    yard = changing("yard", '"rig/0"' if JOIN else json.dumps(MEMBERS)[1:-1])
    c = Cluster(rigs(4) + MOTORS + yard * JOIN, TRIP)
    if JOIN:
        b = Button(c)
        b.reached("yard", "stop")
        for actor in MEMBERS[1:]:
            b.do(actor, "join yard")
    else:
        c.down()
        c.edit("cluster.toml", MOTORS, MOTORS + yard)
        for n in c.nodes:
            c.start(n)
        b = Button(c)
        wait_for("members", lambda: b.reached("yard") == MEMBERS)
    sleep(wait)
    need(b.reached("yard", "resume") == MEMBERS, "the resume failed")
    b.joins("rig/3", "join yard")
    states = {actor: b.where(actor) for actor in [*MEMBERS, "rig/3"]}
    stopped = {actor: it["turns"] for actor, it in states.items() if it["stopped"]}
    say(f"resumed after {wait:.3f} s, and stopped:", stopped)
    c.close()
    return stopped


def test():
    first, step = (1.19, 0.003) if JOIN else (0.92, 0.007)
    waits = [3] * 5 if CONTROL else [first + step * (n * 5 % 12) for n in range(24)]
    return any(attempt(wait) for wait in waits)


main(test)
