#!/usr/bin/env python3
"""Runs the drills of "One machine" in docs/performance.md, and prints the figures of each on one line.

    bench/one_machine.py [--binary target/release/tidegate] [NAME...]

To compare two builds, give each in turn, at least three times.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
NAMES = ["peak-fifth", "two-zones-equipment", "peak-equipment"]


def scenario(name: str) -> str:
    """The whole peak is cut to 25 s and its first fault, and its fifth runs for 15 s."""
    text = (ROOT / "scenarios" / f"{name}.toml").read_text()
    if name == "peak-equipment":
        text = "[[fault]]".join(text.split("[[fault]]")[:2])
    duration = {"peak-equipment": "25s", "peak-fifth": "15s"}.get(name)
    return re.sub(r'(?m)^duration = ".*"', f'duration = "{duration}"', text) if duration else text


def withheld_seconds() -> float:
    """The core-seconds for which this machine has waited for its hypervisor."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def measure(binary: Path, name: str) -> str:
    with tempfile.TemporaryDirectory() as directory:
        file, json_file = Path(directory, "scenario.toml"), Path(directory, "report.json")
        file.write_text(scenario(name))
        before = withheld_seconds()
        command: list[str | Path] = [binary, "drill", file, "--data", "/dev/shm", "--json", json_file]
        drill = subprocess.run(command, capture_output=True, text=True, check=False)
        if not json_file.exists():
            return f"{name}: did not run: {drill.stderr.strip()[-200:]}"
        report = json.loads(json_file.read_text())
    traffic = report["traffic"]
    stops, lifts, bulk = traffic["zone-stop"], traffic["lift"], traffic["planning"]
    figures = {
        "withheld": f"{withheld_seconds() - before:.0f}",
        "stops": stops["valid"],
        "braked": stops["wholly_braked"],
        "confirmed": stops["on_time"],
        "brake ms": f"{stops['brake_p50_ms']}/{stops['brake_p999_ms']}",
        "lifts %": f"{100 * lifts['on_time'] / lifts['valid']:.2f}",
        "bulk %": f"{100 * bulk['on_time'] / bulk['valid']:.2f}",
        "on time": f"{report['on_time_messages_per_s']:.0f}",
        "cores": f"{report['cores']:.2f}",
        "MB": f"{report['peak_node_rss_mb']:.0f}",
        "broken": {promise: count for promise, count in report["violations"].items() if count},
        "exit": drill.returncode,
    }
    verdict = drill.stdout.strip().splitlines()[-1]
    return f"{name}: {', '.join(f'{key} {value}' for key, value in figures.items())}. {verdict}"


def main() -> None:
    parser = argparse.ArgumentParser(description="Measure a build on this machine.")
    parser.add_argument("names", nargs="*", default=NAMES, help=f"any of {', '.join(NAMES)}")
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/tidegate")
    options = parser.parse_args()
    for name in options.names:
        print(measure(options.binary, name), flush=True)


if __name__ == "__main__":
    main()
