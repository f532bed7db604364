#!/usr/bin/env python3
"""Kills and pauses three real nodes while watchdogs fall due.

    cargo build --release -p tidegate --example outages
    python3 crates/tidegate/examples/outages/run.py target/release/examples/outages

After each fault, every periodic timer must still tick, every watchdog must have latched its stop once,
and a fresh permit must move no carrier until it has had a resume. It exits with 1 otherwise.
"""

import argparse
import json
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

CARRIERS = 30
SILENCE = 1.0
# The last carrier gets no permit. The others' watchdogs stop it too, from all three shards.
WATCHED = range(CARRIERS - 1)
RULES = f"""
[[synchronizer]]
name = "permission"
scope = ["carrier"]
requires = [{{ message = "drive", after = "permit", sent_within = "1s" }}]
interlock = [{{ message = "drive", after = "stop", until = "resume" }}]

[[synchronizer.demand]]
after = "permit"
expect = "permit"
within = "{SILENCE * 1000:.0f}ms"
otherwise = {{ send = "stop", deadline = "20ms" }}

[[synchronizer.demand]]
name = "neighbour"
after = "permit"
expect = "permit"
within = "{SILENCE * 1000:.0f}ms"
otherwise = {{ send = "stop", to = "carrier/{CARRIERS - 1}", deadline = "20ms" }}
"""


class Cluster:
    def __init__(self, program: Path, home: Path, port: int) -> None:
        self.program, self.home = program, home
        subprocess.run([program, "init", home, "--port", str(port)], check=True, capture_output=True)
        file = home / "cluster.toml"
        file.write_text(file.read_text().replace("count = 3", f"count = {CARRIERS}"))
        (home / "rules.toml").write_text(RULES)
        self.nodes = [self.start(number) for number in range(3)]

    def start(self, number: int) -> subprocess.Popen[bytes]:
        with (self.home / f"node-{number}.log").open("ab") as log:
            words = [str(self.program), "node", f"node-{number}"]
            return subprocess.Popen(words, cwd=self.home, stdout=log, stderr=log)

    def kill(self, numbers: list[int], seconds: float) -> None:
        for number in numbers:
            self.nodes[number].kill()
            self.nodes[number].wait()
        time.sleep(seconds)
        for number in numbers:
            self.nodes[number] = self.start(number)

    def pause(self, numbers: list[int], seconds: float) -> None:
        for number in numbers:
            self.nodes[number].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        for number in numbers:
            self.nodes[number].send_signal(signal.SIGCONT)

    def pause_with_one_down(self, paused: int, down: int) -> None:
        self.nodes[down].kill()
        self.nodes[down].wait()
        time.sleep(0.3)
        self.pause([paused], 15)
        self.nodes[down] = self.start(down)

    def send(self, lines: list[dict[str, Any]]) -> list[dict[str, Any]]:
        text = "".join(json.dumps(line) + "\n" for line in lines)
        words = [str(self.program), "send", "--within", "900ms"]
        done = subprocess.run(words, cwd=self.home, input=text, text=True, capture_output=True, check=False)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def tell(self, kind: str, priority: str) -> None:
        reports = self.send([{"to": f"carrier/{n}", "kind": kind, "priority": priority} for n in WATCHED])
        if [report.get("outcome") for report in reports] != ["delivered"] * len(WATCHED):
            sys.exit(f"a {kind} failed with no fault: {reports}")

    def look(self) -> list[dict[str, int]]:
        """Waits until every carrier answers."""
        for _ in range(30):
            lines = self.send([{"ask": f"carrier/{n}", "kind": "look"} for n in range(CARRIERS)])
            seen = [line["answer"]["message"] for line in lines if "answer" in line]
            if len(seen) == CARRIERS:
                return seen
            time.sleep(0.5)
        sys.exit("the cluster did not recover")


def trial(cluster: Cluster, name: str, fault: Callable[[], None], delay: float) -> bool:
    before = cluster.look()
    cluster.tell("resume", "safety")
    cluster.tell("permit", "control")
    time.sleep(delay)
    fault()
    time.sleep(3)
    after = cluster.look()
    cluster.tell("permit", "control")
    time.sleep(SILENCE + 1)
    last = cluster.look()

    def gain(n: int, what: str) -> int:
        return after[n][what] - before[n][what]

    drove = sum(gain(n, "drives") > 0 for n in WATCHED)
    latched = sum(gain(n, "stops") == 1 for n in WATCHED)
    handed = gain(CARRIERS - 1, "stops")
    ticking = sum(last[n]["ticks"] > after[n]["ticks"] + 5 for n in range(CARRIERS))
    moved = sum(last[n]["drives"] > after[n]["drives"] for n in WATCHED)
    print(
        f"{name} at {delay:.2f} s: {drove} drove before, {latched} latched once, {handed} stops handed on, "
        f"{ticking} still tick, {moved} moved with no resume",
        flush=True,
    )
    return (latched, handed, ticking, moved) == (len(WATCHED), len(WATCHED), CARRIERS, 0) and drove > 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    draw = random.Random(options.seed)
    with tempfile.TemporaryDirectory() as home:
        cluster = Cluster(options.program.resolve(), Path(home), options.port)
        a, b, c = draw.sample(range(3), 3)
        faults: dict[str, Callable[[], None]] = {
            "one killed": lambda: cluster.kill([a], 2),
            "another killed": lambda: cluster.kill([b], 0.2),
            "two killed": lambda: cluster.kill([b, c], 2),
            "all killed": lambda: cluster.kill([a, b, c], 1),
            "one paused for 15 s": lambda: cluster.pause([c], 15),
            "two paused for 15 s": lambda: cluster.pause([a, b], 15),
            "all paused for 15 s": lambda: cluster.pause([a, b, c], 15),
            "one killed, one paused for 15 s": lambda: cluster.pause_with_one_down(a, c),
        }
        try:
            # Most faults strike about as the watchdogs fall due.
            passed = [
                trial(cluster, name, fault, draw.choice([0.3, SILENCE - draw.uniform(0, 0.06)]))
                for name, fault in faults.items()
            ]
        finally:
            for node in cluster.nodes:
                node.kill()
                node.wait()
    sys.exit(0 if all(passed) else 1)


if __name__ == "__main__":
    main()
