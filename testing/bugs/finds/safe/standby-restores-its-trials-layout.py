#!/usr/bin/env python3
"""Hosts that once tried a backup out restore a newer backup under the trial's old layout.

A standby site tries Monday's backup. The real cluster then gets a rule, and is lost. The standby site restores Friday's.

  --control  the standby site made no trial.
  --wiped    its data directories are deleted after the trial, and layouts/ is kept.
  --actors   the real cluster gets a machine, and no rule.
  --printed  the site is also given the real cluster's last files, with its own addresses.
"""

import shutil
import sys

from common import *

GATE = '[[synchronizer]]\nname = "gate"\nscope = ["rig"]\n[[synchronizer.requires]]\nmessage = "enter"\nafter = "beat"\n'


def test():
    c = Cluster(rigs(3) + MOTORS, TRIP)
    must(c, "backup", "monday")
    site = Cluster(rigs(3) + MOTORS, TRIP, start=False)
    for key in ("cluster.key", "operator.key"):
        shutil.copy(f"{c.dir}/keys/{key}", f"{site.dir}/keys/{key}")
    site.edit("cluster.toml", "127.0.1.", "127.0.2.")
    if not CONTROL:
        must(site, "restore", f"{c.dir}/monday")
        site.start(0, 1, 2)
        site.healthy()
        sleep(2)
        site.down()
        if "--wiped" in sys.argv:
            sh(f"rm -r {site.dir}/data")
    for name in ("lost-1", "lost-2"):  # Any changes that count the versions on.
        must(c, "key", "revoke", name)
    adds = "--actors" in sys.argv
    say(apply(c, rigs(1) + MOTORS) if adds else apply(c, rules=TRIP + GATE))
    must(c, "backup", "friday")
    c.down()
    if "--printed" in sys.argv:
        site.write("cluster.toml", c.read("cluster.toml").replace("127.0.1.", "127.0.2."))
        site.write("rules.toml", c.read("rules.toml"))
    done = site.run("restore", f"{c.dir}/friday")
    say("`restore` exits with", done.returncode, done.stdout, done.stderr)
    if done.returncode:
        return True
    site.start(0, 1, 2)
    site.healthy()
    sleep(2)
    say(site.run("status").stdout)
    if adds:
        return not ask(site, "rig/3")
    say("the rule is", "there" if "gate" in must(site, "layout", "--rules") else "GONE")
    say("`enter` with no permit:", said := Button(site).send("rig/0", "enter", None, "control", 500))
    return said[-1]["outcome"] == "delivered"


main(test)
