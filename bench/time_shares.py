#!/usr/bin/env python3
"""Measures what the nodes of a running drill spend their time on. Needs root and `perf`.

    bench/time_shares.py record PID SECONDS > host-0.json     # on each host; PID is the drill's
    bench/time_shares.py report host-*.json

The scheduler's own sums give the time on a processor and in the queue for one. Samples of the kernel's stack divide
the former, and samples of the threads' states give the time blocked on the disk.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

Shares = dict[str, float]

# The first that matches a sample's stack names it.
KINDS = {
    "sending": r"sys_send",
    "receiving": r"sys_recv",
    "writing and syncing": r"sys_(fdatasync|fsync|pwrite|fallocate|ftruncate|sync_file)|ext4_",
    "sleeping and waking": r"sys_(ppoll|futex|timerfd|clock_nanosleep|epoll)|eventfd",
    "other kernel": r"(?m)^\s*ffffffff",
}
IO_THREAD = "tidegate-io"


def threads_of(process: Path) -> dict[Path, str]:
    names = {}
    for thread in process.glob("task/*"):
        with suppress(OSError):
            names[thread] = (thread / "comm").read_text().strip()
    return names


def nodes_of(drill: int) -> dict[int, dict[Path, str]]:
    lists = Path(f"/proc/{drill}").glob("task/*/children")
    children = {int(it): threads_of(Path("/proc", it)) for path in lists for it in path.read_text().split()}
    return {child: threads for child, threads in children.items() if IO_THREAD in threads.values()}


def scheduled(threads: list[Path]) -> dict[Path, list[int]]:
    """For each thread that still lives: nanoseconds run, nanoseconds queued, and times scheduled."""
    sums = {}
    for thread in threads:
        with suppress(OSError):
            sums[thread] = [int(it) for it in (thread / "schedstat").read_text().split()]
    return sums


def is_blocked(thread: Path) -> bool:
    with suppress(OSError):
        return (thread / "stat").read_text().rpartition(")")[2].split()[0] == "D"
    return False


def host_ticks() -> list[int]:
    return [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]


def kinds_by_process(profile: Path) -> dict[int, Counter[str]]:
    stacks = subprocess.check_output(["perf", "script", "-i", profile, "-F", "pid,ip,sym"], text=True)
    counts: dict[int, Counter[str]] = {}
    for sample in filter(str.strip, stacks.split("\n\n")):
        kind = next((kind for kind, pattern in KINDS.items() if re.search(pattern, sample)), "computing")
        counts.setdefault(int(sample.split()[0]), Counter())[kind] += 1
    return counts


def record(drill: int, seconds: float) -> list[Shares]:
    """Each figure is in seconds, or times, for each second."""
    nodes = nodes_of(drill)
    if not nodes:
        raise SystemExit(f"process {drill} has no node among its children")
    names = {thread: name for threads in nodes.values() for thread, name in threads.items()}
    writers = [thread for thread, name in names.items() if name.startswith("log-")]
    blocked: Counter[Path] = Counter()
    with tempfile.TemporaryDirectory() as scratch:
        profile = Path(scratch, "perf.data")
        sampling = ["perf", "record", "-qgB", "-e", "cpu-clock", "-F", "97", "-o", str(profile)]
        # With `-p`, perf spins on a whole core from when any thread of those processes ends.
        perf = subprocess.Popen([*sampling, "-a", "sleep", str(seconds)])
        began, before, ticks_before, looks = time.monotonic(), scheduled(list(names)), host_ticks(), 0
        while time.monotonic() < began + seconds:
            blocked.update(filter(is_blocked, writers))
            looks += 1
            time.sleep(0.023)
        took, after = time.monotonic() - began, scheduled(list(before))
        ticks = [now - then for now, then in zip(host_ticks(), ticks_before, strict=True)]
        perf.wait()
        kinds = kinds_by_process(profile)

    def rate(threads: list[Path], column: int) -> float:
        return sum(after[it][column] - before[it][column] for it in threads if it in after) / took

    def shares(node: int) -> Shares:
        threads = list(nodes[node])
        io = [it for it in threads if names[it] == IO_THREAD]
        running, samples = rate(threads, 0) / 1e9, kinds.get(node, Counter())
        return {
            "on a processor": running,
            **{f"  {it}": running * samples[it] / max(samples.total(), 1) for it in ["computing", *KINDS]},
            "I/O thread: running": rate(io, 0) / 1e9,
            "I/O thread: queued for a processor": rate(io, 1) / 1e9,
            "I/O thread: waiting for packets or timers": 1 - (rate(io, 0) + rate(io, 1)) / 1e9,
            "busiest log: blocked on the disk": max((blocked[it] for it in threads), default=0) / looks,
            "I/O thread: times scheduled": rate(io, 2),
            "other threads: times scheduled": rate(threads, 2) - rate(io, 2),
            "host: busy": 1 - (ticks[3] + ticks[4] + ticks[7]) / sum(ticks),
            "host: stolen": ticks[7] / sum(ticks),
        }

    # A node that a fault ended meanwhile has no sums.
    return [shares(node) for node, threads in nodes.items() if any(it in after for it in threads)]


def report(nodes: list[Shares]) -> None:
    print(f"| for each second, over {len(nodes)} nodes | mean | median | 90% | most |\n|---|---|---|---|---|")
    for name in nodes[0]:
        values = sorted(node[name] for node in nodes)
        row = [statistics.mean(values), statistics.median(values), values[len(values) * 9 // 10], values[-1]]
        print(f"| {name} |", " | ".join(f"{it:,.0f}" if "times" in name else f"{it:.1%}" for it in row), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    recording = commands.add_parser("record")
    recording.add_argument("drill", type=int)
    recording.add_argument("seconds", type=float)
    commands.add_parser("report").add_argument("files", type=Path, nargs="+")
    given = parser.parse_args()
    if given.command == "record":
        print(json.dumps(record(given.drill, given.seconds)))
    else:
        report([node for path in given.files for node in json.loads(path.read_text())])


if __name__ == "__main__":
    main()
