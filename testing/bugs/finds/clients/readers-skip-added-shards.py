#!/usr/bin/env python3
"""`apply` has added a machine in a new shard, and it is stopped. An operator still has the earlier cluster file.

Their link is down for the first 0.9 s of `stops`. It must list that stop, or fail. `history` tries that command instead.
`--control` leaves the link up.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    c.write("earlier.toml", c.read("cluster.toml"))
    c.write("cluster.toml", rigs(1) + MOTORS, "a")
    need(c.run("apply").returncode == 0 and len(c.status()["shards"]) == 2, "no new shard")
    Button(c).until_delivered("rig/1", "stop", within=2000)
    if not CONTROL:
        c.cut("udp sport != 7400-7402")
    command = "history" if "history" in sys.argv else "stops"
    reader = c.spawn([command, "-c", "earlier.toml"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    sleep(0.9)
    c.heal()
    said = reader.communicate()[0]
    say(command, "exits with", reader.returncode, "and prints:\n" + said)
    return reader.returncode == 0 and "rig/1" not in said


main(test)
