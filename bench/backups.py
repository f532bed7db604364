#!/usr/bin/env python3
"""Takes backups during a drill on this machine, and prints their speed, the nodes' growth and the drill's report."""

import argparse
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

LEAD_S = 12


def words(path: Path) -> list[str]:
    try:
        return path.read_text().split()
    except OSError:
        return []  # The drill has just killed its process.


def nodes_of(drill: int) -> list[str]:
    children = [pid for path in Path(f"/proc/{drill}/task").glob("*/children") for pid in words(path)]
    return [
        pid for pid in children if ["tidegate-layout"] in map(words, Path(f"/proc/{pid}/task").glob("*/comm"))
    ]


def memory(pids: list[str]) -> dict[str, float]:
    """Resident megabytes, by process."""
    return {pid: int(pages) * 4096 / 1e6 for pid in pids for pages in words(Path(f"/proc/{pid}/statm"))[1:2]}


def growth(nodes: list[str], is_over: Callable[[], bool]) -> float:
    """The most that any node rises above its present memory."""
    before, most = memory(nodes), 0.0
    while not is_over():
        time.sleep(0.05)
        most = max([most] + [now - before[pid] for pid, now in memory(nodes).items() if pid in before])
    return most


def disk_speed(directory: Path) -> float:
    """Megabytes a second, with a sync as often as `backup` makes one."""
    block, began = os.urandom(8 << 20), time.monotonic()
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        for _ in range(32):
            file.write(block)
            os.fdatasync(file.fileno())
    return 32 * len(block) / 1e6 / (time.monotonic() - began)


def back_up(command: list[str], directory: Path, drill: int) -> None:
    nodes = nodes_of(drill)
    began = time.monotonic()
    backup = subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True)
    grown = growth(nodes, lambda: backup.poll() is not None)
    took = time.monotonic() - began
    calm = growth(nodes, lambda: time.monotonic() > began + 2 * took)
    said = backup.communicate()[0].strip() or "It failed."
    print(
        f"{said} A node grew by {grown:.0f} MB, and by {calm:.0f} MB in as long a time afterwards.",
        flush=True,
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/tidegate"))
    parser.add_argument("--at", type=float, nargs="*", default=[10, 25, 40], help="seconds from the start")
    parser.add_argument("--planners", type=int)
    parser.add_argument("--planner-bytes", type=int, help="the size of each planner's state")
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--port", type=int, default=7100)
    options = parser.parse_args()
    binary, text = str(options.binary.resolve()), options.scenario.read_text()
    if options.planners:
        text = re.sub(r"(?m)^planners = .*", f"planners = {options.planners}", text)
    if options.planner_bytes:
        text = text.replace("[terminal]\n", f"[terminal]\nplanner_state_bytes = {options.planner_bytes}\n")
    if options.no_faults:
        text = re.sub(r"\[\[fault\]\]\n(.+\n)*", "", text)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        directory, start = Path(name), int(time.time()) + LEAD_S
        (directory / "scenario.toml").write_text(text)
        subprocess.run([binary, "init"], cwd=directory, check=True, capture_output=True)
        print(f"The disk takes {disk_speed(directory):.0f} MB a second.", flush=True)
        seat = f"--hosts 127.0.0.1 --index 0 --keys keys/cluster.key --start {start} --port {options.port}"
        drill = subprocess.Popen(
            [binary, "drill-host", "scenario.toml", "--result", "result", *seat.split()], cwd=directory
        )
        for at in options.at:
            time.sleep(max(0, start + at - time.time()))
            back_up(
                [binary, "backup", "backup", "-c", f"tidegate://127.0.0.1:{options.port + 1}"],
                directory,
                drill.pid,
            )
        drill.wait()
        commands = [["backup", "--verify", "backup"]] * bool(options.at) + [["drill-merge", "result"]]
        return max(subprocess.run([binary, *it], cwd=directory, check=False).returncode for it in commands)


if __name__ == "__main__":
    raise SystemExit(main())
