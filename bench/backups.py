#!/usr/bin/env python3
"""Takes backups during a drill on this machine. Prints their times and memory, and the drill's report."""

import argparse
import csv
import math
import os
import re
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

LEAD_SECONDS = 12
STOP_MS = 20


def words(path: Path) -> list[str]:
    try:
        return path.read_text().split()
    except OSError:
        return []  # The drill has just killed that process.


def nodes_of(parent: int) -> list[str]:
    """The process's children that are nodes, which alone have a thread for the layout."""
    children = [pid for path in Path(f"/proc/{parent}/task").glob("*/children") for pid in words(path)]
    return [
        pid for pid in children if ["tidegate-layout"] in map(words, Path(f"/proc/{pid}/task").glob("*/comm"))
    ]


def memory(pids: list[str]) -> dict[str, float]:
    """Resident megabytes, by process."""
    return {pid: int(pages) * 4096 / 1e6 for pid in pids for pages in words(Path(f"/proc/{pid}/statm"))[1:2]}


def run_measured(command: list[str], directory: Path, meanwhile: Callable[[], None]) -> bool:
    """Runs a command, and prints the most memory that it had. True if it succeeded."""
    process = subprocess.Popen(command, cwd=directory)
    while (ended := os.wait4(process.pid, os.WNOHANG))[0] == 0:
        meanwhile()
        time.sleep(0.05)
    print(f"`{command[1]}` had at most {ended[2].ru_maxrss * 1024 / 1e6:.0f} MB.", flush=True)
    return ended[1] == 0


def back_up(command: list[str], directory: Path, parent: int) -> bool:
    nodes = nodes_of(parent)
    before, growths = memory(nodes), [0.0]

    def measure() -> None:
        growths.extend(now - before[pid] for pid, now in memory(nodes).items() if pid in before)

    has_succeeded = run_measured(command, directory, measure)
    print(f"A node grew by at most {max(growths):.0f} MB meanwhile.", flush=True)
    return has_succeeded


def compare_stops(table: Path, backups: list[tuple[float, float]]) -> None:
    """Within one run, so that both sorts of stop have the same host. Times are seconds from the end of the warm-up."""
    waits: dict[bool, list[float]] = {True: [], False: []}
    for stop in csv.DictReader(table.read_text().splitlines()):
        if (due := int(stop["due"]) / 1e6) < 0:
            continue
        overlaps = any(began - STOP_MS / 1e3 <= due <= ended for began, ended in backups)
        waits[overlaps].append(float(stop["confirmed_after"] or math.inf) / 1e3)
    for overlaps, some in waits.items():
        if some:
            some.sort()
            print(
                f"Stops {'during' if overlaps else 'without'} a backup: {sum(it > STOP_MS for it in some)} of"
                f" {len(some)} failed; median {some[len(some) // 2]:.1f} ms, p99 {some[len(some) * 99 // 100]:.1f}"
            )


def edited_scenario(options: argparse.Namespace) -> str:
    text: str = options.scenario.read_text()
    if options.planners:
        text = re.sub(r"(?m)^planners = .*", f"planners = {options.planners}", text)
    if options.planner_bytes:
        text = text.replace("[terminal]\n", f"[terminal]\nplanner_state_bytes = {options.planner_bytes}\n")
    if options.no_faults:
        text = re.sub(r"\[\[fault\]\]\n(.+\n)*", "", text)

    def scale(traffic: re.Match[str]) -> str:
        factor = 1 if 'priority = "safety"' in traffic[0] else options.load
        return re.sub(r"(?m)^rate = (.*)", lambda rate: f"rate = {float(rate[1]) * factor}", traffic[0])

    return re.sub(r"\[\[traffic\]\]\n(.+\n)*", scale, text)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/tidegate"))
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="where all files go")
    parser.add_argument("--at", type=float, nargs="*", default=[10, 25, 40], help="seconds from the start")
    parser.add_argument("--planners", type=int)
    parser.add_argument("--planner-bytes", type=int, help="the size of each planner's state")
    parser.add_argument("--load", type=float, default=1, help="multiplies all rates but those of stops")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--port", type=int, default=7100)
    options = parser.parse_args()
    binary = str(options.binary.resolve())
    with tempfile.TemporaryDirectory(dir=options.data) as name:
        directory, start = Path(name), int(time.time()) + LEAD_SECONDS
        (directory / "scenario.toml").write_text(edited_scenario(options))
        subprocess.run([binary, "init"], cwd=directory, check=True, capture_output=True)
        (directory / "cluster.toml").unlink()  # The drill makes its own layout, and needs only the keys.
        seat = f"--hosts 127.0.0.1 --index 0 --keys keys/cluster.key --start {start} --port {options.port}"
        drill = subprocess.Popen(
            [binary, "drill-host", "scenario.toml", "--result", "result", "--data", name, *seat.split()],
            cwd=directory,
        )
        measured_from = start + int(tomllib.loads(edited_scenario(options))["warmup"].removesuffix("s"))
        successes, backups = [], []
        for at in options.at:
            time.sleep(max(0, start + at - time.time()))
            if drill.poll() is not None:
                return 2
            seed = f"tidegate://127.0.0.1:{options.port + 1},127.0.0.1:{options.port + 4}"
            began = time.time() - measured_from
            successes.append(back_up([binary, "backup", "backup", "-c", seed], directory, drill.pid))
            backups.append((began, time.time() - measured_from))
        drill.wait()
        merged = subprocess.run(
            [binary, "drill-merge", "result", "--timeline", "."], cwd=directory, check=False
        )
        compare_stops(directory / "stops.csv", backups)
        return merged.returncode or int(not all(successes))


if __name__ == "__main__":
    raise SystemExit(main())
