#!/usr/bin/env python3
"""An actor is told `Delivered(Age { most })` of a turn that lay longer ago than `most` when its `outcome` began.

The age is fixed when the report is put in a batch. The nodes are paused for 30 ms, again and again, under a light load.
--control: they are not paused.
"""

import re
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

ENTRIES = '[[actors]]\ntype = "planner"\ncount = 2\nnode = "node-0"\n'
UNITS = {"ns": 1e-6, "µs": 1e-3, "ms": 1, "s": 1e3}


def test():
    cluster = Cluster(ENTRIES)
    client = cluster.sender()
    burst = [dict(do="send", kind="run", to="planner/1", within=5000, report=True)] * 60
    for _ in range(1000):
        client.start("planner/0", "run", msg(script=burst), within=2000)
        for how, wait in [(signal.SIGCONT, random.uniform(0.005, 0.03)), (signal.SIGSTOP, 0.03)]:
            for node in [] if CONTROL else cluster.nodes.values():
                node.send_signal(how)
            time.sleep(wait)
    for node in cluster.nodes.values():
        node.send_signal(signal.SIGCONT)
    time.sleep(2)
    turns = cluster.turns("planner/0", "planner/1")
    ran = [turn for turn in turns if turn["actor"] == "planner/1" and turn["kind"] == "run"]
    told = [it for it in turns if it["kind"] == "outcome" and it["note"]["outcome"].startswith("Delivered")]
    assert len(ran) == len(told) > 0
    false, was_false, lone = [], False, 0
    for turn, report in zip(ran, told):
        most = re.search(r"most: ([\d.]+)(\w+)", report["note"]["outcome"])
        age, most = (report["t0"] - turn["t0"]) / 1e6, float(most[1]) * UNITS[most[2]]
        # A pause can fall between a turn's start and its handler's own reading. That concerns the one turn.
        if age > most + 20 and was_false:
            false.append((round(age), round(most)))
        was_false = age > most + 20
        lone += was_false
    print(
        f"{len(false)} of {len(told)} reports understate the age by over 20 ms. (True, `most`):",
        false[::60][:5],
    )
    # So few of the pauses can fall just there.
    return false or lone > 30


main(test)
