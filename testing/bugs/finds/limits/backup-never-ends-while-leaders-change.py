#!/usr/bin/env python3
"""`backup` throws away all that it has fetched whenever a node goes that holds a shard which it has not finished.

Twelve nodes hold MEGABYTES of state, and the operator's link carries MBIT. Every 2 s one node, in turn, is killed and
started again 0.4 s later. Every shard keeps a quorum. The backup has its default of 30 s for beginning again.
--term ends the node with SIGTERM, as a rolling restart does. --pause pauses it instead. --control strikes no node.
"""

import os
import subprocess
import sys
import threading

sys.path.insert(0, "testing/bugs/turns")
from rig import *

NODES, MEGABYTES, EVERY = 12, int(os.environ.get("MEGABYTES", 144)), float(os.environ.get("EVERY", 2))
ACTORS, MBIT = MEGABYTES // 2, int(os.environ.get("MBIT", 100))


def test():
    cluster = Cluster(rigs(ACTORS) + MOTORS, zones=("main",) * NODES)
    button = Button(cluster)
    for actor in range(ACTORS):
        button.until_delivered(f"rig/{actor}", "slow", {"then": "grow 2000000"}, "control", 10000)
    sleep(2)
    cluster.healthy()
    cluster.cut(f"ip daddr 127.0.0.1 limit rate over {MBIT * 125} kbytes/second burst 512 kbytes")
    calm = cluster.run("backup", "calm.backup")
    need(calm.returncode == 0, calm.stderr)
    say("calm:", calm.stdout.strip())
    done, struck = threading.Event(), []

    def strike():
        for turn in range(60):
            node, began = turn * 5 % NODES, now()
            (
                cluster.pause
                if "--pause" in sys.argv
                else cluster.term
                if "--term" in sys.argv
                else cluster.kill
            )(node)
            sleep(0.4)
            (cluster.unpause if "--pause" in sys.argv else cluster.start)(node)
            struck.append(node)
            if done.wait(began + EVERY - now()):
                return

    striker = threading.Thread(target=(lambda: None) if CONTROL else strike)
    striker.start()
    began = now()
    taken = cluster.run("backup", "struck.backup")
    took = now() - began
    done.set()
    striker.join()
    say(
        f"{len(struck)} nodes struck; exit {taken.returncode} after {took:.1f} s; it began again at least {taken.stderr.count('Beginning again')} times"
    )
    say((taken.stdout + taken.stderr).strip()[-400:])
    cluster.healthy()
    return taken.returncode != 0 or cluster.run("backup", "--verify", "struck.backup").returncode != 0


main(test)
