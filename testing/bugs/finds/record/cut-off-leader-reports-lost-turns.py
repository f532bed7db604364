#!/usr/bin/env python3
"""A leader that is cut off from its followers for a moment raises alerts of lost turns, though nothing was lost.

It still hears its gateway, which confirms a command of the new leader. With --control it is cut off from clients too.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
import rig
from rig import CONTROL, MOTORS, Button, Cluster, Gateway, need, rigs, say, sleep

LANE = """[[synchronizer]]
name = "lane"
scope = ["rig"]
interlock = [{ message = "enter", after = "enter", until = "exit", at_most = 1, shared = true }]
"""
FALSE = {"interlock_in_doubt", "machine_held", "shards_disagree"}


def test():
    cluster = Cluster(rigs(1) + MOTORS, LANE)
    Gateway(cluster, "motor/0")
    button, seen = Button(cluster), set()
    for _ in range(6):
        button.until_delivered("rig/0", "resume", within=1000)
        leader = int(cluster.status()["shards"][0]["leader"][1:])
        cluster.cut_nodes([leader], [n for n in range(3) if n != leader])
        if CONTROL:
            cluster.cut(f"ip daddr {cluster.ip(leader)}")
        button.send("rig/0", "stop", within=200)
        sleep(0.2)
        cluster.heal()
        said = cluster.status()
        seen |= {(it["node"], it["name"], it["detail"]) for it in said["troubles"] if it["name"] in FALSE}
        cluster.healthy()
        need(not cluster.status()["holds"], "a hold stands")
        if seen:
            break
        sleep(1.5)
    say("`status` said:", *sorted(seen) or ["nothing of lost turns"])
    return seen


rig.main(test)
