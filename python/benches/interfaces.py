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
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import asdict, dataclass
from itertools import cycle, islice
from pathlib import Path
from typing import Any, Literal, TypedDict

from c_client import Send, time_sends, time_stops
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
    feature: Literal["send", "id", "ask", "topic"] = "send"
    """A question is timed until its answer, and a send that publishes until its record has been read."""

    def sends(self) -> Iterator[tuple[str | None, Send]]:
        """Each with its id, if it has one."""
        kind, text = {"ask": "echo", "topic": "post"}.get(self.feature, "note"), "x" * self.text_bytes
        for number, sink in zip(range(self.count), cycle(SINKS)):
            note = {"text": text, "readings": [number]}
            recipients = [f"member/{n}" for n in range(self.members)] or [sink]
            yield str(number) if self.feature == "id" else None, [(to, kind, note) for to in recipients]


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
    "id": Awaits(300, 1_000, feature="id"),
    "id-500k": Awaits(40, 5_000, text_bytes=500_000, feature="id"),
    "ask": Awaits(300, 1_000, feature="ask"),
    "ask-500k": Awaits(40, 5_000, text_bytes=500_000, feature="ask"),
    "topic": Awaits(100, 1_000, feature="topic"),
    "topic-500k": Awaits(40, 5_000, text_bytes=500_000, feature="topic"),
    "group-2": Awaits(100, 5_000, members=2),
    "group-64": Awaits(100, 5_000, members=64),
    "group-64-8k": Awaits(40, 5_000, text_bytes=8_000, members=64),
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
        assert isinstance(brake.next(), tidegate.GoSafe)
        for _ in range(trial.count):
            time.sleep(trial.gap_ms / 1e3)
            start = time.perf_counter()
            client.send("machine/0", "stop", None, STOP)
            assert isinstance(brake.next(), tidegate.Command)
            seconds.append(time.perf_counter() - start)
        return seconds


async def stops_asyncio(trial: Stops) -> list[float]:
    async with await aio.connect(*FILES) as client:
        brake, seconds = await client.attach("brake/0"), []
        assert isinstance(await brake.next(), tidegate.GoSafe)
        for _ in range(trial.count):
            await asyncio.sleep(trial.gap_ms / 1e3)
            start = time.perf_counter()
            client.send("machine/0", "stop", None, STOP)
            assert isinstance(await brake.next(), tidegate.Command)
            seconds.append(time.perf_counter() - start)
        return seconds


def awaits_blocking(trial: Awaits) -> list[float]:
    with tidegate.connect(*FILES) as client:
        terms, seconds = Terms("normal", within_ms=trial.within_ms), []
        notes = client.subscribe("notes") if trial.feature == "topic" else None
        for send_id, send in trial.sends():
            (to, kind, note), start = send[0], time.perf_counter()
            if trial.feature == "ask":
                assert client.ask(to, kind, note, terms).message == note
            elif trial.members:
                assert client.send_atomic(send, terms).outcome().delivered
            else:
                assert client.send(to, kind, note, terms, id=send_id).outcome().delivered
            assert notes is None or (notes.next() or {})["message"] == note
            seconds.append(time.perf_counter() - start)
        return seconds


async def awaits_asyncio(trial: Awaits) -> list[float]:
    async with await aio.connect(*FILES) as client:
        terms, seconds = Terms("normal", within_ms=trial.within_ms), []
        notes = client.subscribe("notes") if trial.feature == "topic" else None
        for send_id, send in trial.sends():
            (to, kind, note), start = send[0], time.perf_counter()
            if trial.feature == "ask":
                assert (await client.ask(to, kind, note, terms)).message == note
            elif trial.members:
                assert (await client.send_atomic(send, terms).outcome()).delivered
            else:
                assert (await client.send(to, kind, note, terms, id=send_id).outcome()).delivered
            assert notes is None or (await notes.next() or {})["message"] == note
            seconds.append(time.perf_counter() - start)
        return seconds


def spin() -> None:
    while True:
        pass


def run_python(trial: Trial, form: str) -> Flooded | list[float]:
    assert not isinstance(trial, Inspections), "only Rust runs these"
    if isinstance(trial, Awaits) and form == "library":
        return time_sends(FILES, trial.sends(), trial.within_ms)
    if isinstance(trial, Stops) and form == "library":
        return time_stops(FILES, trial.count, trial.gap_ms)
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
        assert [json.loads(read_line(watch))["event"] for _ in range(2)] == ["attached", "go_safe"]
        seconds = []
        for _ in range(trial.count + 1):
            time.sleep(trial.gap_ms / 1e3)
            start = time.perf_counter()
            write_line(send, '{"to": "machine/0", "kind": "stop"}')
            assert '"event":"command"' in read_line(watch)
            seconds.append(time.perf_counter() - start)
            read_line(send)
        # The first waited for `send` to connect.
        return seconds[1:]


def awaits_command_line(site: Site, trial: Awaits) -> list[float]:
    """From a line written to a running `send`, until its outcome's line is read, and any record's."""
    with ExitStack() as running:
        send = running.enter_context(site.spawn(BINARY, "send", f"--within={trial.within_ms}ms"))
        is_read, seconds = trial.feature == "topic", []
        notes = running.enter_context(site.spawn(BINARY, "subscribe", "notes")) if is_read else None
        for send_id, members in trial.sends():
            each = [{"to": to, "kind": kind, "message": note} for to, kind, note in members]
            fields: dict[str, Any] = {"atomic": each} if trial.members else each[0]
            if send_id:
                fields["id"] = send_id
            if trial.feature == "ask":
                fields["ask"] = fields.pop("to")
            line, note, start = json.dumps(fields), members[0][2], time.perf_counter()
            write_line(send, line)
            said, record = read_line(send), read_line(notes) if notes else None
            seconds.append(time.perf_counter() - start)
            if trial.feature == "ask":
                assert json.loads(said)["answer"]["message"] == note
            else:
                assert json.loads(said)["outcome"] == "delivered"
            assert record is None or json.loads(record)["message"] == note
        # The first waited for `send` to connect.
        return seconds[1:]


def check_turns(site: Site, trial: Awaits) -> None:
    """Each send has had exactly one turn. Of a group, the first and the last member are asked."""
    names = ["member/0", f"member/{trial.members - 1}"] if trial.members else SINKS
    turns = [
        json.loads(site.run("inspect", name, "--json").stdout)["state"]["value"]["notes"] for name in names
    ]
    assert turns == [trial.count] * 2 if trial.members else sum(turns) == trial.count, turns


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
    trial = TRIALS[name]
    with tempfile.TemporaryDirectory(dir=data) as directory:
        site = Site.init(BINARY, Path(directory))
        with site.up():
            before = children_cpu_seconds()
            result = run(site, interface, name)
            cpu = children_cpu_seconds() - before
            if isinstance(trial, Awaits):
                check_turns(site, trial)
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
        trial = TRIALS[name]
        is_in_c = trial.feature in ("send", "id") if isinstance(trial, Awaits) else isinstance(trial, Stops)
        able = [*interfaces, "C library"] if is_in_c else interfaces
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
