#!/usr/bin/env python3
"""Draws the overload curve of `scenarios/peak-fifth.toml`, and times its recovery from a pause and from a surge.

It runs on seven cores, as root, in about three minutes. A load scales all traffic but the stops.
It exits with 1 if a target is missed, and with 2 if a drill could not run.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SCENARIO = Path(__file__).resolve().parents[1] / "scenarios/peak-fifth.toml"
# At loads of 1 to 2.
TAKEOVERS_A_MINUTE_MAX = 60
# The least percentages, up to each load. What is `kept` is the rate on time at load 1.
TARGETS = {
    2: {"braked": 99, "confirmed": 93, "kept": 75},
    4: {"braked": 95, "confirmed": 80, "lifts": 90, "kept": 90},
}
RECOVERY_MAX_S = 2
# It has recovered in the first of two seconds with this percentage of stops and of position reports on time.
RECOVERED = 70
TRIGGER_LOAD, SURGE_LOAD = 1.5, 4
TRIGGER_AT_S, TRIGGER_END_S, TRIGGER_RUN_S = 3, 6, 15


def scaled(table: str, factor: float) -> str:
    return re.sub(
        r"^rate = (\S+)$", lambda it: f"rate = {float(it[1]) * factor:g}", table, flags=re.MULTILINE
    )


def scenario(load: float, seconds: int, trigger: str | None = None) -> str:
    head, stops, *rest = re.split(r"^(?=\[\[traffic\]\])", SCENARIO.read_text(), flags=re.MULTILINE)
    text: str = head.replace('duration = "10s"', f'duration = "{seconds}s"') + stops
    text += "".join(scaled(table, load) for table in rest)
    if trigger == "pause":
        text += f'\n[[fault]]\nat = "{TRIGGER_AT_S}s"\ndo = "pause"\nnodes = "all"\n'
        text += f'lasts = "{TRIGGER_END_S - TRIGGER_AT_S}s"\n'
    if trigger == "surge":
        for table in (it for it in rest if 'kind = "message"' in it):
            text += "\n" + scaled(table, SURGE_LOAD - load).replace('name = "', 'name = "surge-')
            text += f'start = "{TRIGGER_AT_S}s"\nstop = "{TRIGGER_END_S}s"\n'
    return text


def drill(options: argparse.Namespace, text: str) -> Report:
    with tempfile.TemporaryDirectory() as folder:
        file, output = Path(folder, "scenario.toml"), Path(folder, "report.json")
        file.write_text(text)
        command = ["taskset", "-c", options.cores, options.tidegate, "drill", file, "--data", "/dev/shm"]
        ran = subprocess.run([*command, "--json", output], capture_output=True, text=True, check=False)
        if not output.exists():
            print(ran.stdout + ran.stderr, file=sys.stderr)
            sys.exit(2)
        report: Report = json.loads(output.read_text())
        return report


def share(report: Report, name: str, key: str = "on_time") -> float:
    return float(100 * report["traffic"][name][key] / max(1, report["traffic"][name]["valid"]))


def by_second(report: Report, name: str) -> list[float]:
    sums: dict[int, list[int]] = {}
    for moment in report["traffic"][name]["timeline"]:
        pair = sums.setdefault(int(moment["at_s"] + 1e-6), [0, 0])
        pair[0] += moment["on_time"]
        pair[1] += moment["valid"]
    return [100 * on_time / max(1, valid) for on_time, valid in sums.values()]


def curve(options: argparse.Namespace) -> Iterator[str]:
    print(
        "| load | on time a second | braked | confirmed | lifts | 50 ms | groups of four | takeovers ", end=""
    )
    print("| accepted misses | late reports | lost brakes | cores |\n" + "|---" * 12 + "|")
    at_one = None
    for load in map(float, options.loads.split(",")):
        report = drill(options, scenario(load, options.seconds))
        excused, broken = report["excused"], report["violations"]
        rate, takeovers = report["on_time_messages_per_s"], report["counters"].get("takeovers", 0)
        names = {"confirmed": "zone-stop", "lifts": "lift", "50 ms": "proximity", "groups": "hand-over"}
        shares = {"braked": share(report, "zone-stop", "braked")} | {
            it: share(report, names[it]) for it in names
        }
        misses = excused["miss_by_stall"] + excused["miss_by_load"] + broken["broken_admission"]
        late = excused["report_by_stall"] + excused["report_by_load"] + broken["late_report"]
        print(f"| {load:g} | {rate:,.0f} |", " | ".join(f"{it:.1f}" for it in shares.values()), end=" ")
        print(
            f"| {takeovers} | {misses:,} | {late:,} | {broken['lost_brake']} | {report['cores']:.1f} |",
            flush=True,
        )
        at_one = rate if load == 1 else at_one
        shares["kept"] = 100 * rate / at_one if at_one else 100
        if 1 <= load <= 2 and takeovers * 60 / options.seconds > TAKEOVERS_A_MINUTE_MAX:
            yield f"at {load:g}: {takeovers} takeovers with no fault"
        for name, least in next((it for most, it in TARGETS.items() if load <= most), {}).items():
            if shares[name] < least:
                yield f"at {load:g}: {name} {shares[name]:.1f}%, not {least}%"


def triggers(options: argparse.Namespace) -> Iterator[str]:
    for trigger in ("pause", "surge"):
        report = drill(options, scenario(TRIGGER_LOAD, TRIGGER_RUN_S, trigger))
        stops, positions = by_second(report, "zone-stop"), by_second(report, "position")
        is_well = [min(pair) >= RECOVERED for pair in zip(stops, positions, strict=True)][TRIGGER_END_S:]
        took = next((at for at in range(len(is_well) - 1) if is_well[at] and is_well[at + 1]), None)
        verdict = f"not recovered after {len(is_well)} s" if took is None else f"recovered after {took} s"
        print(f"\n{trigger}: {verdict}; {report['counters'].get('takeovers', 0)} takeovers")
        for name, shares in ("stops", stops), ("positions", positions):
            print(f"  {name:9} % by second:", " ".join(f"{it:3.0f}" for it in shares), flush=True)
        if took is None or took > RECOVERY_MAX_S:
            yield f"{trigger}: {verdict}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tidegate")
    parser.add_argument("--cores", default=",".join(map(str, sorted(os.sched_getaffinity(0))[:7])))
    parser.add_argument("--only", choices=["curve", "triggers"])
    parser.add_argument("--loads", default="0.5,1,1.5,2,4")
    parser.add_argument("--seconds", type=int, default=8)
    options = parser.parse_args()
    missed = [
        it for part in (curve, triggers) if options.only in (None, part.__name__) for it in part(options)
    ]
    print("".join(f"\nMISSED {it}" for it in missed) or "\nEvery target was met.")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
