#!/usr/bin/env python3
"""A release gives carts a handler for what revokes a shared permit. At each step of its rolling upgrade, the cluster
must be whole and the permit must stand.

With --control the nodes restart with the program that they had.
"""

from rig import *

CARTS = '[[actors]]\ntype = "cart"\ncount = 1\n'
RULES = """[[synchronizer]]
name = "lane"
scope = ["rig", "cart"]
requires = [{ message = "plain", after = "enter", revoked_by = "exit", shared = true }]
"""


def test():
    os.environ["TURNS_RELEASE"] = "" if CONTROL else "carts-never-exit"
    cluster = Cluster(rigs(1) + MOTORS + CARTS + "equipment = true\n", RULES)
    button = Button(cluster)
    button.until_delivered("rig/0", "enter", None, "control", 5000)
    os.environ["TURNS_RELEASE"] = ""
    for node in range(3):
        cluster.term(node)
        cluster.start(node)
        try:
            cluster.healthy()
            button.until_delivered("rig/0", "plain", None, "control", 5000)
        except CannotRun as why:
            say(f"after node {node}:", why)
            return True
    return False


main(test)
