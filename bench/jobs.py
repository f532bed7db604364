#!/usr/bin/env python3
"""Feeds jobs with ids to the starter quay on three nodes of this machine, and reads their records into a file.

The feed, the reader and the nodes are killed again and again, and one disk after another is wiped. It exits with 0
only if every job has run once and its record is in the file once. With --calm nothing is killed, which times the path.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

CARRIERS = 6
NODES = 3


class Site:
    def __init__(self, binary: Path, directory: Path, port: int) -> None:
        self.binary, self.directory = binary, directory
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.run("init", "--port", str(port)).check_returncode()
        (directory / "rules.toml").write_text("# None, so that the carriers take jobs with no gateway.\n")

    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *words], cwd=self.directory, capture_output=True, text=True, check=False
        )

    def start(self, name: str, *words: str, is_piped: bool = False) -> subprocess.Popen[str]:
        with (self.directory / f"{name}.log").open("a") as log:
            stdin, stdout = (subprocess.PIPE, subprocess.PIPE) if is_piped else (None, log)
            self.processes[name] = subprocess.Popen(
                [self.binary, *words], cwd=self.directory, text=True, stdin=stdin, stdout=stdout, stderr=log
            )
        return self.processes[name]

    def kill(self, name: str) -> None:
        if process := self.processes.get(name):
            process.kill()
            process.wait()

    def start_node(self, number: int) -> None:
        self.start(f"node-{number}", "node", f"node-{number}")

    def start_reader(self) -> None:
        self.start("reader", "subscribe", "jobs", "--append", "store.jsonl")

    def await_whole(self) -> None:
        """Until every replica has recovered, with all its files."""
        for _ in range(120):
            time.sleep(0.5)
            self.run("release", "restart")
            status = self.run("status")
            if status.returncode == 0:
                return
        sys.exit(f"The cluster never recovered:\n{status.stdout}{status.stderr}")

    def megabytes(self, number: int) -> tuple[float, float]:
        """A node's most resident memory, and its files of topics."""
        status = Path(f"/proc/{self.processes[f'node-{number}'].pid}/status").read_text()
        files = (self.directory / f"data/node-{number}/topics").iterdir()
        return int(status.split("VmHWM:")[1].split()[0]) / 1e3, sum(it.stat().st_size for it in files) / 1e6


class Feed:
    """Marks a job as handed over once it is delivered, and after a crash sends all the others again."""

    def __init__(self, site: Site, options: argparse.Namespace) -> None:
        self.site, self.options = site, options
        self.open = dict.fromkeys(range(options.jobs))
        self.outcomes: Counter[str] = Counter()

    def line(self, job: int) -> str:
        rng = random.Random(job)
        carrier = min(int(rng.expovariate(0.5)), self.options.carriers - 1)
        filler = rng.randbytes(int(rng.expovariate(2 / self.options.bytes))).hex()
        message = {"container": f"{job}.{filler}", "crane": "crane/0"}
        return json.dumps({"to": f"carrier/{carrier}", "kind": "bring", "message": message, "id": str(job)})

    def run_once(self, lasts: float | None) -> None:
        jobs = list(self.open)
        send = self.site.start("feed", "send", "--within", "5s", is_piped=True)
        threading.Thread(target=self.write, args=(send, jobs), daemon=True).start()
        crash = threading.Timer(lasts or 3600, send.kill)
        crash.start()
        assert send.stdout
        for text in send.stdout:
            if text.endswith("\n") and "outcome" in (report := json.loads(text)):
                self.outcomes[report.get("reason", report["outcome"])] += 1
                if report["outcome"] == "delivered":
                    self.open.pop(jobs[report["line"] - 1])
        crash.cancel()
        self.outcomes["(crashes of the feed)"] += send.wait() < 0

    def write(self, send: subprocess.Popen[str], jobs: list[int]) -> None:
        assert send.stdin
        began = time.monotonic()
        try:
            with send.stdin:
                for count, job in enumerate(jobs):
                    if (early := began + count / self.options.rate - time.monotonic()) > 0.005:
                        send.stdin.flush()
                        time.sleep(early)
                    send.stdin.write(self.line(job) + "\n")
        except BrokenPipeError:
            pass  # It has been killed.


def strike(site: Site, rng: random.Random, is_over: Callable[[], bool], faults: Counter[str]) -> None:
    for turn in range(sys.maxsize):
        time.sleep(rng.uniform(0.5, 2))
        if is_over():
            return
        node, fault = rng.randrange(NODES), ["node killed", "disk wiped", "all nodes killed"][turn % 3]
        victims = range(NODES) if fault == "all nodes killed" else [node]
        for name in ["reader", *(f"node-{it}" for it in victims)]:
            site.kill(name)
        if fault == "disk wiped":
            shutil.rmtree(site.directory / f"data/node-{node}")
        time.sleep(rng.uniform(0, 2))
        for it in victims:
            site.start_node(it)
        site.await_whole()
        site.start_reader()
        faults[fault] += 1


def stored(site: Site) -> Counter[str]:
    lines = map(json.loads, (site.directory / "store.jsonl").open())
    return Counter(it["message"]["container"].split(".")[0] if "message" in it else "gap" for it in lines)


def trial(site: Site, options: argparse.Namespace) -> bool:
    for number in range(NODES):
        site.start_node(number)
    site.await_whole()
    rng, feed, faults = random.Random(options.seed), Feed(site, options), Counter[str]()
    striking = threading.Thread(target=strike, args=(site, rng, lambda: not feed.open, faults), daemon=True)
    if not options.calm:
        site.start_reader()
        striking.start()
    began = time.monotonic()
    while feed.open:
        feed.run_once(None if options.calm else rng.uniform(0.3, 2))
    print(f"{options.jobs} jobs were handed over in {time.monotonic() - began:.1f} s: {dict(feed.outcomes)}")
    if not options.calm:
        striking.join()
        print(f"Faults, each with the reader: {dict(faults)}")
    site.kill("reader")
    began = time.monotonic()
    site.run("subscribe", "jobs", "--append", "store.jsonl", "--no-follow").check_returncode()
    print(f"The reader caught up in {time.monotonic() - began:.1f} s.")
    for number in range(NODES):
        print(
            "node-{} had at most {:.0f} MB of memory, and has {:.0f} MB of files.".format(
                number, *site.megabytes(number)
            )
        )
    counts, wanted = stored(site), Counter(map(str, range(options.jobs)))
    print(
        f"{(wanted - counts).total()} records are missing, and {(counts - wanted).total()} are repeats or gaps."
    )
    return counts == wanted


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path(__file__).parent / "../target/release/tidegate")
    parser.add_argument("--jobs", type=int, default=100_000)
    parser.add_argument("--rate", type=float, default=4_000, help="jobs a second")
    parser.add_argument("--bytes", type=int, default=500, help="of a job's text, on average")
    parser.add_argument("--carriers", type=int, default=CARRIERS, help="with 1, all go to one shard")
    parser.add_argument("--calm", action="store_true", help="kill nothing, and read only at the end")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="jobs-") as directory:
        site = Site(options.binary.resolve(), Path(directory), options.port)
        try:
            return 0 if trial(site, options) else 1
        finally:
            for name in site.processes:
                site.kill(name)


if __name__ == "__main__":
    sys.exit(main())
