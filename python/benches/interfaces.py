"""Times each client interface against three nodes on this machine.

    cargo build --release --package tidegate --example client-timing --package tidegate-c --lib
    pip install ./python
    PYTHONPATH=python/tests python python/benches/interfaces.py

Every trial is a process of its own against a fresh cluster, and the interfaces take turns.
"""

import argparse
import asyncio
import json
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict, deque
from dataclasses import asdict, dataclass
from itertools import cycle, islice
from pathlib import Path
from typing import Any, TypedDict

from c_client import time_sends
from local_cluster import Site, read_line, write_line

import tidegate
from tidegate import Terms, aio

BINARY = Path(__file__).resolve().parents[2] / "target/release/examples/client-timing"
SINKS = [f"sink/{n}" for n in range(6)]
FILES = ("cluster.toml", "keys/operator.key")
STOP = Terms("safety", within_ms=1_000)


@dataclass
class Flood:
    """Sends `count` messages, with at most `window` awaiting their outcomes. Each is encoded anew."""

    message: dict[str, Any]
    count: int
    window: int
    within_ms: int


class Flooded(TypedDict):
    delivered: int
    seconds: float


@dataclass
class Stops:
    """Times stops from the call to send, through the actor, until the endpoint holds the command."""

    count: int
    gap_ms: int
    busy_thread: bool = False
    """Whether another thread computes in Python meanwhile."""


@dataclass
class Awaits:
    """Times sends until their outcomes, one after another."""

    count: int
    within_ms: int
    text_bytes: int = 0
    members: int = 0
    """With any, each send is an atomic group."""

    @property
    def note(self) -> dict[str, Any]:
        return {"text": "x" * self.text_bytes, "readings": []}

    @property
    def group(self) -> list[tuple[str, str, Any]]:
        return [(f"member/{n}", "note", self.note) for n in range(self.members)]


@dataclass
class Inspections:
    """Times inspections of one actor."""

    count: int
    state_bytes: int


Trial = Flood | Stops | Awaits | Inspections

TRIALS: dict[str, Trial] = {
    "small": Flood({"text": "MSKU 1234565", "readings": [20.5, 3.25]}, 500_000, 20_000, 1_000),
    "text": Flood({"text": "x" * (1 << 20), "readings": []}, 400, 12, 1_000),
    "numbers": Flood({"text": "", "readings": [n / 7 for n in range(10_000)]}, 2_000, 64, 1_000),
    "stop": Stops(500, 3),
    "stop-busy": Stops(200, 3, busy_thread=True),
    "await": Awaits(300, 1_000),
    "await-far": Awaits(300, 3_600_000),
    "await-64k": Awaits(100, 5_000, text_bytes=64 << 10),
    "await-1m": Awaits(40, 5_000, text_bytes=1 << 20),
    "group-2": Awaits(100, 5_000, members=2),
    "group-64": Awaits(100, 5_000, members=64),
    "group-1000": Awaits(30, 5_000, members=1_000),
    "inspect": Inspections(50, 100),
    "inspect-large": Inspections(5, 2_000_000),
}


def flood_blocking(trial: Flood) -> Flooded:
    with tidegate.connect(*FILES) as client:
        terms, window = Terms("normal", within_ms=trial.within_ms), deque[tidegate.Sent]()
        delivered, start = 0, time.perf_counter()
        for sink in islice(cycle(SINKS), trial.count):
            if len(window) == trial.window:
                delivered += window.popleft().outcome().delivered
            window.append(client.send(sink, "note", trial.message, terms))
        delivered += sum(sent.outcome().delivered for sent in window)
        return {"delivered": delivered, "seconds": time.perf_counter() - start}


async def flood_asyncio(trial: Flood) -> Flooded:
    async with await aio.connect(*FILES) as client:
        terms, window = Terms("normal", within_ms=trial.within_ms), deque[aio.Sent]()
        delivered, start = 0, time.perf_counter()
        for sink in islice(cycle(SINKS), trial.count):
            if len(window) == trial.window:
                delivered += (await window.popleft().outcome()).delivered
            window.append(client.send(sink, "note", trial.message, terms))
        delivered += sum([(await sent.outcome()).delivered for sent in window])
        return {"delivered": delivered, "seconds": time.perf_counter() - start}


def stops_blocking(trial: Stops) -> list[float]:
    with tidegate.connect(*FILES) as client:
        brake, seconds = client.attach("brake/0"), []
        for _ in range(trial.count):
            time.sleep(trial.gap_ms / 1e3)
            start = time.perf_counter()
            client.send("machine/0", "stop", None, STOP)
            brake.next()
            seconds.append(time.perf_counter() - start)
        return seconds


async def stops_asyncio(trial: Stops) -> list[float]:
    async with await aio.connect(*FILES) as client:
        brake, seconds = await client.attach("brake/0"), []
        for _ in range(trial.count):
            await asyncio.sleep(trial.gap_ms / 1e3)
            start = time.perf_counter()
            client.send("machine/0", "stop", None, STOP)
            await brake.next()
            seconds.append(time.perf_counter() - start)
        return seconds


def awaits_blocking(trial: Awaits) -> list[float]:
    with tidegate.connect(*FILES) as client:
        terms, seconds = Terms("normal", within_ms=trial.within_ms), []
        note, group = trial.note, trial.group
        for sink in islice(cycle(SINKS), trial.count):
            start = time.perf_counter()
            sent = client.send_atomic(group, terms) if group else client.send(sink, "note", note, terms)
            assert sent.outcome().delivered
            seconds.append(time.perf_counter() - start)
        return seconds


async def awaits_asyncio(trial: Awaits) -> list[float]:
    async with await aio.connect(*FILES) as client:
        terms, seconds = Terms("normal", within_ms=trial.within_ms), []
        note, group = trial.note, trial.group
        for sink in islice(cycle(SINKS), trial.count):
            start = time.perf_counter()
            sent = client.send_atomic(group, terms) if group else client.send(sink, "note", note, terms)
            assert (await sent.outcome()).delivered
            seconds.append(time.perf_counter() - start)
        return seconds


def spin() -> None:
    while True:
        pass


def run_python(trial: Trial, form: str) -> Flooded | list[float]:
    assert not isinstance(trial, Inspections), "only Rust runs these"
    if isinstance(trial, Awaits) and form == "library":
        sends = [trial.group] if trial.members else [[(sink, "note", trial.note)] for sink in SINKS]
        return time_sends(FILES, islice(cycle(sends), trial.count), trial.within_ms)
    if isinstance(trial, Awaits):
        return asyncio.run(awaits_asyncio(trial)) if form == "asyncio" else awaits_blocking(trial)
    if isinstance(trial, Flood):
        return asyncio.run(flood_asyncio(trial)) if form == "asyncio" else flood_blocking(trial)
    if trial.busy_thread:
        threading.Thread(target=spin, daemon=True).start()
    return asyncio.run(stops_asyncio(trial)) if form == "asyncio" else stops_blocking(trial)


def flood_command_line(site: Site, trial: Flood) -> Flooded:
    """From a file that is already JSON. The time includes starting and connecting."""
    lines = [json.dumps({"to": sink, "kind": "note", "message": trial.message}) + "\n" for sink in SINKS]
    with tempfile.TemporaryFile("w+") as source, tempfile.TemporaryFile("w+") as outcomes:
        source.writelines(islice(cycle(lines), trial.count))
        source.seek(0)
        command = [str(BINARY), "send", f"--within={trial.within_ms}ms", f"--window={trial.window}"]
        start = time.perf_counter()
        subprocess.run(command, cwd=site.directory, stdin=source, stdout=outcomes, check=False)
        seconds = time.perf_counter() - start
        outcomes.seek(0)
        return {"delivered": sum('"outcome":"delivered"' in line for line in outcomes), "seconds": seconds}


def stops_command_line(site: Site, trial: Stops) -> list[float]:
    """From a line written to a running `send`, until a line is read from a running `watch`."""
    with (
        site.spawn(BINARY, "watch", "--as", "brake/0", "--key", site.key()) as watch,
        site.spawn(BINARY, "send", "--within", "1s", "--priority", "safety") as send,
    ):
        read_line(watch)
        seconds = []
        for _ in range(trial.count + 1):
            time.sleep(trial.gap_ms / 1e3)
            start = time.perf_counter()
            write_line(send, '{"to": "machine/0", "kind": "stop"}')
            read_line(watch)
            seconds.append(time.perf_counter() - start)
            read_line(send)
        # The first waited for `send` to connect.
        return seconds[1:]


def awaits_command_line(site: Site, trial: Awaits) -> list[float]:
    """From a line written to a running `send`, until its outcome's line is read."""
    with site.spawn(BINARY, "send", f"--within={trial.within_ms}ms") as send:
        group = [{"to": to, "kind": kind, "message": note} for to, kind, note in trial.group]
        sends = ({"to": sink, "kind": "note", "message": trial.note} for sink in SINKS)
        lines, seconds = map(json.dumps, [{"atomic": group}] if group else sends), []
        for line in islice(cycle(lines), trial.count + 1):
            start = time.perf_counter()
            write_line(send, line)
            assert '"outcome":"delivered"' in read_line(send)
            seconds.append(time.perf_counter() - start)
        return seconds[1:]


def run(site: Site, interface: str, name: str) -> Any:  # noqa: ANN401
    trial = TRIALS[name]
    language, form = interface.split()
    if language == "command" and isinstance(trial, Awaits):
        return awaits_command_line(site, trial)
    if language == "command" and isinstance(trial, Flood | Stops):
        return (
            flood_command_line(site, trial) if isinstance(trial, Flood) else stops_command_line(site, trial)
        )
    if language == "Rust":
        command = [str(BINARY), "trial", *(["--async"] if form == "async" else [])]
    else:
        command = [sys.executable, str(Path(__file__).resolve()), "--as-contestant", form, name]
    output = subprocess.check_output(command, cwd=site.directory, input=json.dumps(asdict(trial)), text=True)
    return json.loads(output)


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure(interface: str, name: str, data: Path | None) -> dict[str, float]:
    with tempfile.TemporaryDirectory(dir=data) as directory:
        site = Site.init(BINARY, Path(directory))
        with site.up():
            before = children_cpu_seconds()
            result = run(site, interface, name)
            cpu = children_cpu_seconds() - before
    trial = TRIALS[name]
    if not isinstance(trial, Flood):
        percentiles = statistics.quantiles(result, n=100, method="inclusive")
        return {
            "median µs": percentiles[49] * 1e6,
            "p99 µs": percentiles[98] * 1e6,
            "worst µs": max(result) * 1e6,
        }
    return {
        "delivered/s": result["delivered"] / result["seconds"],
        "not delivered": trial.count - result["delivered"],
        "client CPU µs each": cpu / trial.count * 1e6,
    }


def main() -> None:
    interfaces = ["Rust blocking", "Rust async", "Python blocking", "Python asyncio", "command line"]
    parser = argparse.ArgumentParser(description="Time each client interface.")
    parser.add_argument("trials", nargs="*", default=list(TRIALS), help=f"any of {', '.join(TRIALS)}")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only", default="", help="interfaces whose names contain this")
    parser.add_argument("--data", type=Path, help="where the nodes keep their logs")
    parser.add_argument("--as-contestant", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.as_contestant:
        print(json.dumps(run_python(TRIALS[options.trials[0]], options.as_contestant)))
        return

    os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parents[1] / "tests")
    for name in options.trials:
        rounds, loads = defaultdict[str, list[dict[str, float]]](list), []
        only = {"stop-busy": "Python", "inspect": "Rust", "inspect-large": "Rust"}.get(name, options.only)
        able = [*interfaces, "C library"] if isinstance(TRIALS[name], Awaits) else interfaces
        for interface in [i for i in able if only in i] * options.rounds:
            rounds[interface].append(measure(interface, name, options.data))
            loads.append(os.getloadavg()[0])
        print(
            f"\n{name}: each round; load average {min(loads):.0f} to {max(loads):.0f} on {os.cpu_count()} cores"
        )
        for interface, results in rounds.items():
            columns = [
                f"{key} " + " ".join(f"{result[key]:,.1f}" for result in results) for key in results[0]
            ]
            print(f"{interface:16}" + " | ".join(columns), flush=True)


if __name__ == "__main__":
    main()
