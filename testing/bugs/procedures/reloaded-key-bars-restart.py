#!/usr/bin/env python3
"""Nodes take a new secret by SIGHUP and serve under it. Then all are killed and started again.

By default the secret is rotated in the three documented steps, on a workstation that still has the command of 0.4.0
(OLD names it). With `mistake`, a node first starts with a wrong key file, which is corrected by a copy and a SIGHUP.
--control rotates with the new command, or starts with the right file."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from lib import *


def test():
    site = Site(nodes=3)
    if "mistake" in sys.argv:
        right = site.read("keys/cluster.key")
        site.up(0, 1, 2)
        site.kill(2)
        shutil.rmtree(site.path("data/node-2"))  # A new machine.
        if not CONTROL:
            site.write("keys/cluster.key", Site().read("keys/cluster.key"))
        site.start(2)
        time.sleep(1)
        site.write("keys/cluster.key", right)
        site.hup()
        need(site.is_ready(2), "the node does not take the corrected key")
    else:
        command = TIDEGATE if CONTROL else os.environ.get("OLD")
        need(command, "OLD must name the command of 0.4.0")
        site.up(0, 1, 2)
        for step in ("add", "switch", "retire"):
            site.must("key", "rotate", step, binary=command)
            site.hup()
        os.remove(site.path("keys/operator.key"))
        site.must(
            "key", "issue", "operator", "--operator", "--priority", "safety", "--any-target", "--any-kind"
        )
    need(site.is_healthy(), "not healthy under the new key")
    site.must("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    time.sleep(1)
    if site.is_ready(0, 1, 2, within=10):
        return False
    print("exit codes:", [site.procs[n].poll() for n in range(3)])
    print(site.read("log-2")[-400:])
    site.show("status")
    return True


main(test)
