#!/usr/bin/env python3
"""`inspect` must name an interlock that holds an actor which has left its scope, and one whose owner waits for a
shard. It must call a stopped spawned actor stopped, and exit with 1 if an owner does not answer.

With --control nothing is edited and no node ends.
"""

from rig import *

ACTORS = (
    rigs(2, 'zone = "a"') + MOTORS + '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\nzone = "b"\n'
)
RULES = """[[synchronizer]]
name = "gate"
scope = ["rig"]
interlock = [{ message = "drive", after = "slow", until = "beat" }]

[[synchronizer]]
name = "lane"
scope = ["rig/0", "cart/0"]
interlock = [{ message = "enter", after = "enter", until = "exit", at_most = 1, shared = true, kept_by = "rig/0" }]
"""


def test():
    cluster, wrong = Cluster(ACTORS, RULES, "aaabbb"), []

    def expect(actor, code, words):
        def is_said():
            done = cluster.run("inspect", actor)
            return done.returncode == code and words in done.stdout

        try:
            wait_for(words, is_said, 30)
        except CannotRun as why:
            wrong.append(why)
            say(why, cluster.run("inspect", actor))

    Button(cluster).until_delivered("rig/0", "slow", None, "control", 5000)
    if not CONTROL:
        cluster.edit("rules.toml", '["rig"]', '["rig/1"]')
        need(cluster.run("apply").returncode == 0, "apply failed")
    expect("rig/0", 0, "gate/interlock HOLDS drive")
    Button(cluster).do("rig/0", "spawn-stopped", 9000)
    expect("@0.1048576", 0, "STOPPED")
    expect("cart/0", 0, "lane/interlock lets enter pass")
    if not CONTROL:
        cluster.kill(0, 1, 2)
        expect("cart/0", 1, "lane/interlock may hold enter")
        cluster.kill(3, 4, 5)
        cluster.start(0, 1, 2)
        expect("rig/0", 0, "lane/interlock HOLDS enter now, and waits for its owner shard")
    return wrong


main(test)
