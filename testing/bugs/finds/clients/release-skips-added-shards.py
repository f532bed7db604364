#!/usr/bin/env python3
"""`apply` has added a shard to a large cluster, and all nodes restart. An operator who still has the earlier cluster file
runs `release restart`. If that succeeds, no shard may be left held. `--control` gives the command the newest file.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

MACHINE = rigs(1, 'zone = "x"') + MOTORS
# They only make the layout slow to fetch.
CROWD = '[[actors]]\ntype = "cart"\ncount = 100000\nequipment = true\nzone = "y"\n'


def test():
    c = Cluster(MACHINE + CROWD, TRIP, "xxxyyy")
    c.write("earlier.toml", c.read("cluster.toml"))
    c.write("cluster.toml", MACHINE, "a")
    need(c.run("apply").returncode == 0, "apply")
    c.down()
    c.up()
    done = c.run("release", "restart", "-c", "cluster.toml" if CONTROL else "earlier.toml")
    say(done.stdout.strip(), done.stderr.strip(), "exit", done.returncode)
    sleep(2)
    left = [it for it in c.run("status").stdout.splitlines() if "release restart" in it]
    say("still held:", left)
    return done.returncode == 0 and left


main(test)
