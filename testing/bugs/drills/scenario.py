#!/usr/bin/env python3
"""Runs a drill, and fails on a violation. With no fault it also fails on a takeover or an accepted miss, excused or not.

scenario.py FILE [--seeds N] [--starved] [options of `tidegate drill`]
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

parser = argparse.ArgumentParser()
parser.add_argument("file")
parser.add_argument("--seeds", type=int, help="run the seeds from 1 to this")
parser.add_argument("--starved", action="store_true", help="on one core, beside two busy loops")
options, rest = parser.parse_known_args()


def shows(seed):
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "report.json")
        command = ["target/checks/tidegate", "drill", options.file, "--json", path, *seed, *rest]
        code = subprocess.run(command, check=False).returncode
        if not path.exists():
            sys.exit(2)
        report = json.loads(path.read_text())
    if code != 1 and (report["unanswered_actors"] or report["losses_unchecked"]):
        sys.exit(2)
    takeovers = report["counters"]["takeovers"]
    # A quarter of all lifts are made to miss their rule. Any other miss of one is excused, or a violation.
    others = [traffic for traffic in report["traffic"].values() if traffic["kind"] != "lift"]
    missed = max(report["misses_in_stalls"], sum(traffic["accepted_then_missed"] for traffic in others))
    print(f"{takeovers} takeovers, and {missed} accepted operations missed", flush=True)
    return code == 1 or (not report["faults"] and takeovers + missed > 0)


if options.starved:
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(2 if options.starved else 0)]
try:
    seeds = [["--seed", str(seed + 1)] for seed in range(options.seeds)] if options.seeds else [[]]
    sys.exit(any(map(shows, seeds)))
finally:
    for loop in loops:
        loop.kill()
