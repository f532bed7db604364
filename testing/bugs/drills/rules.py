#!/usr/bin/env python3
"""Searches the seeds of random rules from FIRST to before END, since a change of the protocol changes what each does."""

import os
import subprocess
import sys

test = ["cargo", "test", "--quiet", "-p", "tidegate-sim", "--test", "synchronizers"]
if subprocess.run([*test, "--no-run"], check=False).returncode:
    sys.exit(2)
seeds = os.environ | {"SEEDS": "..".join(sys.argv[1:])}
sys.exit(bool(subprocess.run([*test, "random_rules_hold_under"], env=seeds, check=False).returncode))
