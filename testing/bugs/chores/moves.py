"""A shard on n0, n1 and n2, with n3 to spare, whose follower dies just before another's seat changes."""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *


def shard(c):
    return json.loads(c.run("status", "--json").stdout)["shards"][0]


def start():
    c = Cluster(rigs(1, 'node = "n0"') + MOTORS, TRIP, ("main",) * 4, '[settings]\nreplace_after = "3s"\n')
    return c, Button(c)


def during_drain(c, delay):
    """Drains one follower, and kills the other. Gives the dead node."""
    need(shard(c)["leader"] == "n0", "n0 does not lead")
    drain = c.spawn(["drain", "n1"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    sleep(0.7 + delay)
    if CONTROL:
        drain.wait()
    c.kill(2)
    return 2


def after_return(c, delay):
    """A rolling restart whose first node takes over `replace_after`. Gives the second."""
    c.nodes[0].terminate()
    wait_for("replacement", lambda: "n0" not in (it := shard(c))["members"] and not it["trouble"], 30)
    follower = 1 if shard(c)["leader"] == "n2" else 2
    at = len(open(c.dir + "/n0.log").read())
    c.start(0)
    wait_for("readiness", lambda: "is ready" in open(c.dir + "/n0.log").read()[at:])
    sleep(1.85 + delay + (3 if CONTROL else 0))
    c.nodes[follower].terminate()
    return follower


def stops(b):
    return [b.send("rig/0", "stop", within=500)[-1]["outcome"] for _ in range(3)]


def halted():
    """The first cluster whose stops fail 5 s after its one failure, with a button and the dead node."""
    for delay in (0.3,) if CONTROL else (0.3, 0.25, 0.35, 0.2, 0.4, 0.15, 0.45):
        c, b = start()
        dead = (after_return if "--restart" in sys.argv else during_drain)(c, delay)
        sleep(5)
        outcomes = stops(b)
        say(f"only n{dead} is down; stops: {outcomes}")
        if "delivered" not in outcomes:
            return c, b, dead
        c.close()
    return None
