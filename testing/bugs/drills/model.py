#!/usr/bin/env python3
"""Runs the model check with these arguments. It exits with 1 if that finds a violation."""

import subprocess
import sys

if subprocess.run(
    ["cargo", "build", "--quiet", "--profile=checks", "-p", "tidegate-model"], check=False
).returncode:
    sys.exit(2)
sys.exit(subprocess.run(["target/checks/tidegate-model", *sys.argv[1:]], check=False).returncode)
