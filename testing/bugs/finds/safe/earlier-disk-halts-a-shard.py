#!/usr/bin/env python3
"""n1 runs on a second disk while n2 is evicted, and returns to its first before n2 has caught up. The shard halts.

--control  n2 catches up before n1 returns to its first disk.
"""

from common import *

SECOND = ["--data", "second-data", "--layouts", "second-layouts"]


def trouble(c):
    return c.status()["shards"][0]["trouble"] or ""


def is_halted(c):
    return "history is in doubt" in trouble(c)


def test():
    c = Cluster(rigs(1, 'node = "n1"') + MOTORS, TRIP)
    button = Button(c)
    button.do("rig/0", "count before")
    c.cut_nodes([2], [0, 1])
    wait_for("eviction of n2", lambda: "on two nodes" in trouble(c))
    button.do("rig/0", "count pair")

    # The leader logs a turn that cannot be committed.
    c.cut_nodes([1], [0])
    button.send("rig/0", "plain", {"then": "count alone"}, "control", 150)
    c.kill(1)
    c.heal()
    c.cut_nodes([2], [0, 1])
    c.start(1, args=SECOND)
    button.until_delivered("rig/0", "plain", {"then": "count second"}, "control", 1000)
    wait_for("n1 as leader", lambda: c.status()["shards"][0]["leader"] == "n1")

    # n2 gets its seat back, and needs n0's word to recover.
    c.heal()
    if not CONTROL:
        c.cut_nodes([2], [0])
    wait_for("return of n2", lambda: c.read("n2.log").count('event="recovering"') > 1)
    if CONTROL:
        c.healthy()
    c.kill(1)
    c.heal()
    c.start(1)
    wait_for("health or a halt", lambda: c.is_healthy() or is_halted(c), 40)
    if is_halted(c):
        say(trouble(c))
        return True
    counts = Button(c).where("rig/0")["counts"]
    say("turns:", counts)
    return "alone" in counts or not {"before", "pair", "second"} <= counts.keys()


main(test)
