#!/usr/bin/env python3
"""Searches the swarm's seeds from FIRST to before END, since a change of the protocol changes what each seed does."""

import subprocess
import sys

if subprocess.run(
    ["cargo", "build", "--quiet", "--profile=checks", "--example", "swarm"], check=False
).returncode:
    sys.exit(2)
sys.exit(subprocess.run(["target/checks/examples/swarm", *sys.argv[1:]], check=False).returncode)
