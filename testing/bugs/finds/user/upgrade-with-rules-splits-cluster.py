#!/usr/bin/env python3
"""A rolling upgrade ships a rule for its new message. Half way, the nodes agree on rules that the rest cannot run.

The zones' actors then cannot reach each other, and the next restart halts one zone.
--control: the nodes keep their rules file, and the new one is applied afterwards."""

import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

NEW_RULE = """
[[synchronizer]]
name = "pace"
scope = ["cart"]
separation = [{ message = "exit", after = "exit", at_least = "1s" }]
"""
OLD_PROGRAM = dict(os.environ, TURNS_RELEASE="carts-never-exit")


def start(cluster, n, **more):
    cluster.start(n, args=["-c", f"host-{n}/cluster.toml", "--keys", "keys/cluster.key"], **more)


def is_well(cluster, seconds):
    """A node whose files have a rule that is not in force makes `status` fail, and nothing else may."""
    end = now() + seconds
    while now() < end:
        if cluster.is_healthy() and {it["name"] for it in cluster.status()["troubles"]} <= {
            "files_not_in_force"
        }:
            return True
        sleep(0.3)
    return False


def test():
    entries = rigs(1, 'zone = "quay"') + rigs(1, 'zone = "yard"')
    entries += '[[actors]]\ntype = "cart"\ncount = 1\nequipment = true\nzone = "quay"\n' + MOTORS
    cluster = Cluster(entries, TRIP, zones=("quay",) * 3 + ("yard",) * 3, start=False)
    for n in range(6):
        os.mkdir(f"{cluster.dir}/host-{n}")
        cluster.write(f"host-{n}/cluster.toml", cluster.read("cluster.toml"))
        cluster.write(f"host-{n}/rules.toml", TRIP)
        start(cluster, n, env=OLD_PROGRAM)
    need(is_well(cluster, 40), "no healthy cluster")
    motor = [Gateway(cluster, f"motor/{n}") for n in range(2)][1]
    operator = Button(cluster)
    cluster.write("rules.toml", TRIP + NEW_RULE)
    need(cluster.run("check").returncode == 0, "the new program's check fails")
    for n in range(6):
        cluster.term(n)
        if not CONTROL:
            cluster.write(f"host-{n}/rules.toml", TRIP + NEW_RULE)
        start(cluster, n)
        sleep(2)
        if not cluster.is_alive(n):
            say(f"n{n} refuses to start, so the upgrade ends with no harm")
            return False
        if not is_well(cluster, 15):
            break
        say(f"n{n} is upgraded, and serves")
    else:
        applied = cluster.run("apply")
        need(applied.returncode == 0, applied.stderr)
    print("\n".join(line[:150] for line in cluster.run("status").stdout.splitlines()[:9]))
    began = now()
    operator.do("rig/0", "send rig/1 drive control 1000 | drive 1000")
    sleep(2)
    say("rig/0 sends rig/1 a drive. Its gateway got:", motor.show(began))
    say("rig/0 was told:", operator.where("rig/0")["notes"])
    is_split = "drive" not in motor.since(began)
    if n < 5:
        cluster.term(n + 1)
        cluster.write(f"host-{n + 1}/rules.toml", TRIP + NEW_RULE)
        start(cluster, n + 1)
        sleep(5)
        say(f"after n{n + 1} too:", cluster.run("status").stdout.splitlines()[0])
    return is_split


main(test)
