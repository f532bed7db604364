#!/usr/bin/env python3
"""`watch` starts before the cluster, with seeds whose names cannot be found yet. It must wait, as it does with a file.

The script has its own /etc/hosts, and asks no name server. `--control` gives the cluster file, with the same names.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP, start=False)
    c.write("hosts", "127.0.0.1 localhost\n")
    c.write("nsswitch.conf", "hosts: files\n")
    for name in ("hosts", "nsswitch.conf"):
        sh(f"mount --bind {c.dir}/{name} /etc/{name}")
    for n in range(3):
        c.edit("cluster.toml", f"{c.ip(n)}:", f"edge-{n}:")
    where = "cluster.toml" if CONTROL else "tidegate://edge-0:7400,edge-1:7400,edge-2:7400"
    words = ["watch", "-c", where, "--as", "motor/0", "--key", "keys/operator.key", "--count", "0"]
    watch = c.spawn(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    sleep(2)
    c.write("hosts", "".join(f"{c.ip(n)} edge-{n}\n" for n in range(3)), "a")
    c.start(0, 1, 2)
    c.healthy()
    said = watch.communicate(timeout=30)[0]
    say("watch:", watch.returncode, " ".join(said.split()))
    return '"attached"' not in said


main(test)
