#!/usr/bin/env python3
"""apply refuses a new machine, and advises a full stop with that file. No node then starts.

--control: the set has a kept_by, so apply takes the file."""

import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    first = '[[actors]]\ntype = "rig"\ncount = 2\nequipment = true\n'
    kept = 'kept_by = ["rig/0", "rig/1"]' if CONTROL else ""
    cluster = Cluster(first + changing("yard", '"rig"', more=kept) + MOTORS, TRIP)
    os.makedirs(office := f"{cluster.dir}/office/keys")  # An operator's computer has no node's data.
    shutil.copy(f"{cluster.dir}/keys/operator.key", office)
    shutil.copy(f"{cluster.dir}/rules.toml", f"{cluster.dir}/office")
    shutil.copy(f"{cluster.dir}/cluster.toml", f"{cluster.dir}/office")
    cluster.write(
        "office/new.toml", cluster.run("layout", "-c", "office/cluster.toml").stdout + rigs(1) + MOTORS
    )
    applied = cluster.run("apply", "-c", "office/new.toml")
    print(applied.stdout + applied.stderr)
    if applied.returncode == 0 or "stop them all" not in " ".join(applied.stderr.split()):
        return False
    checked = cluster.run("check", "-c", "office/new.toml")
    say("check exits with", checked.returncode)
    if checked.returncode:
        return False
    cluster.write("cluster.toml", cluster.read("office/new.toml"))
    cluster.down()
    cluster.start(0, 1, 2)
    sleep(5)
    say("nodes that run:", [n for n in range(3) if cluster.is_alive(n)])
    print(cluster.read("n0.log")[-650:])
    return not all(map(cluster.is_alive, range(3)))


main(test)
