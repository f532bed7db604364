#!/usr/bin/env python3
"""Runs one scenario with every combination of some settings, and prints a row for each.

    bench/sweep.py scenarios/rough-faults.toml --virtual --seeds 8 cluster.takeover_delay=2ms,4ms

A setting is a key of the scenario file. `traffic.NAME.rate` reaches into one traffic, and `load` scales the
rate of all but stops.
"""

import argparse
import copy
import itertools
import json
import statistics
import subprocess
import tempfile
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Table = dict[str, Any]


def parse_value(text: str) -> object:
    try:
        return json.loads(text)
    except ValueError:
        return text


def with_settings(scenario: Table, settings: Table) -> Table:
    scenario = copy.deepcopy(scenario)
    for key, value in settings.items():
        if key == "load":
            for traffic in scenario["traffic"]:
                traffic["rate"] *= 1 if traffic["kind"] == "stop" else value
            continue
        *path, last = key.split(".")
        table: Any = scenario
        for part in path:
            is_list = isinstance(table, list)
            table = next(it for it in table if it["name"] == part) if is_list else table[part]
        table[last] = value
    return scenario


def as_toml(scenario: Table) -> str:
    def inline(value: object) -> str:
        if isinstance(value, dict):
            return "{" + ", ".join(f"{key} = {inline(it)}" for key, it in value.items()) + "}"
        if isinstance(value, list):
            return "[" + ", ".join(map(inline, value)) + "]"
        return json.dumps(value)

    return "".join(f"{key} = {inline(value)}\n" for key, value in scenario.items())


def drill(command: list[str], scenario: Table) -> Table:
    with tempfile.TemporaryDirectory() as directory:
        file, result = Path(directory, "scenario.toml"), Path(directory, "report.json")
        file.write_text(as_toml(scenario))
        ran = subprocess.run([*command, file, "--json", result], capture_output=True, text=True, check=False)
        if not result.exists():
            raise SystemExit(ran.stderr)
        report: Table = json.loads(result.read_text())
        return report


def summary(reports: list[Table]) -> str:
    def mean(key: str) -> float:
        return float(statistics.mean(report[key] or 0 for report in reports))

    traffics = [traffic for report in reports for traffic in report["traffic"].values()]
    stops = [traffic for traffic in traffics if traffic["kind"] == "stop"]
    rest = [traffic for traffic in traffics if traffic["kind"] != "stop"]
    failed = [stop["valid"] - stop["on_time"] for stop in stops]
    reasons = sum((Counter(stop["reasons"]) for stop in stops), Counter[str]())
    violations = sum((Counter(report["violations"]) for report in reports), Counter[str]())
    outages = [fault["stop_outage_ms"] or 0 for report in reports for fault in report["faults"]]
    return "; ".join(
        [
            f"stops failed {sum(failed)} of {sum(stop['valid'] for stop in stops)} {failed} {dict(reasons)}",
            "p50 " + "/".join(f"{stop['p50_ms'] or float('inf'):.1f}" for stop in stops[:3]),
            "p99 " + "/".join(f"{stop['p99_ms'] or float('inf'):.1f}" for stop in stops[:3]),
            f"outage {max(outages, default=0):.0f} ms",
            f"others failed {sum(it['valid'] - it['on_time'] for it in rest)} of {sum(it['valid'] for it in rest)}",
            f"takeovers {sum(report['counters']['takeovers'] for report in reports)}",
            f"datagrams {mean('datagrams_per_message'):.3f}",
            f"MB sent {statistics.mean(report['counters'].get('sent_bytes', 0) for report in reports) / 1e6:.0f}",
            f"cores {mean('cores'):.2f}",
            f"median and busiest node {mean('median_node_cores'):.3f}, {mean('max_node_cores'):.3f}",
            f"MB {mean('peak_node_rss_mb'):.0f}",
            f"violations {dict(violations)}",
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE,VALUE")
    parser.add_argument("--program", default="target/release/tidegate")
    parser.add_argument("--virtual", action="store_true")
    parser.add_argument("--data", help="as for a drill")
    parser.add_argument("--seeds", type=int, default=1, help="runs of each combination")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time")
    options = parser.parse_intermixed_args()

    scenario = tomllib.loads(options.scenario.read_text())
    command = [options.program, "drill"]
    command += ["--virtual"] if options.virtual else []
    command += ["--data", options.data] if options.data else []
    pairs = (setting.split("=", 1) for setting in options.settings)
    choices = {key: [parse_value(text) for text in values.split(",")] for key, values in pairs}
    rows = [dict(zip(choices, values, strict=True)) for values in itertools.product(*choices.values())]
    seeds = range(1, options.seeds + 1)
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = [
            [pool.submit(drill, command, with_settings(scenario, {"seed": seed, **row})) for seed in seeds]
            for row in rows
        ]
        for row, of_row in zip(rows, runs, strict=True):
            name = " ".join(f"{key}={value}" for key, value in row.items())
            print(f"{name}: {summary([run.result() for run in of_row])}", flush=True)


if __name__ == "__main__":
    main()
