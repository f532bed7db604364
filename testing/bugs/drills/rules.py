#!/usr/bin/env python3
"""Searches the seeds of the rules' swarm from FIRST to before END, since a change of the protocol changes what each does."""

import os
import subprocess
import sys

test = ["cargo", "test", "--quiet", "-p", "tidegate-sim", "--test", "synchronizers"]
if subprocess.run([*test, "--no-run"], check=False).returncode:
    sys.exit(2)
seeds = os.environ | {"SEEDS": "..".join(sys.argv[1:])}
sys.exit(bool(subprocess.run([*test, "swarm::every_rule"], env=seeds, check=False).returncode))
