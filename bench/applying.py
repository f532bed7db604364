#!/usr/bin/env python3
"""Adds machines and a zone to real nodes under load, and counts what that costs the machines that were there.

    cargo build --release -p tidegate-cli
    bench/applying.py --rate 2000

One button stops the growing set 50 times a second, one client loads the cranes of a set that runs, and every machine has
a gateway. None of them restarts. A second button is paused through all changes, and pressed as it wakes. It exits 1 if a
running machine brakes, a new one starts unstopped, or a stop that leaves out a living machine reports success.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
CRANES = 8
STOPS_A_SECOND = 50
STOP = {"broadcast": "quay", "kind": "stop", "priority": "safety"}


def nodes(zone: str, numbers: range, port: int) -> str:
    entry = '[[node]]\nname = "node-{}"\naddress = "127.0.0.1:{}"\nzone = "{}"\n'
    return "".join(entry.format(n, port + 3 * n, zone) for n in numbers)


def machines(kind: str, count: int, zone: str, in_set: str) -> str:
    endpoint = "hoist" if kind == "crane" else "drive"
    return (
        f'[[actors]]\ntype = "{kind}"\ncount = {count}\nequipment = true\nzone = "{zone}"\nsets = ["{in_set}"]\n'
        f'[[endpoint]]\nname = "{endpoint}"\neach = "{kind}"\n'
    )


class Site:
    def __init__(self, binary: Path, stack: ExitStack) -> None:
        self.binary, self.stack = binary, stack
        self.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))

    def run(self, *args: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *args], cwd=self.dir, capture_output=True, text=True, check=False)

    def must(self, *args: str) -> str:
        done = self.run(*args)
        if done.returncode:
            sys.exit(f"{' '.join(args)} failed: {done.stdout}{done.stderr}")
        return done.stdout


class Process:
    """A command that runs on, with each JSON line that it has printed."""

    def __init__(self, site: Site, *args: str) -> None:
        pipe = subprocess.PIPE
        self.child = subprocess.Popen([site.binary, *args], cwd=site.dir, stdin=pipe, stdout=pipe, text=True)
        site.stack.callback(self.child.wait)
        site.stack.callback(self.child.kill)
        self.lines: list[dict[str, Any]] = []
        self.posted = 0
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        for line in self.child.stdout or ():
            if line.startswith("{"):
                self.lines.append(json.loads(line))

    def post(self, sends: list[dict[str, Any]]) -> None:
        assert self.child.stdin
        self.child.stdin.write("".join(json.dumps(it) + "\n" for it in sends))
        self.child.stdin.flush()
        self.posted += len(sends)

    def outcomes(self, first: int, last: int) -> list[list[str]]:
        """Those of each send from after the `first` to the `last`."""
        sends = defaultdict(list)
        for it in self.lines[:]:
            if first < it.get("line", 0) <= last and "outcome" in it:
                sends[it["line"]].append(it["outcome"] if it["outcome"] == "delivered" else json.dumps(it))
        return list(sends.values())


def keep_posting(gap: float, post: Callable[[], None], over: threading.Event) -> None:
    due = time.monotonic()
    while not over.wait(max(0, (due := due + gap) - time.monotonic())):
        post()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/tidegate")
    parser.add_argument("--rate", type=int, default=2000, help="ordinary messages a second")
    parser.add_argument("--port", type=int, default=23100)
    options = parser.parse_args()
    with ExitStack() as stack:
        wrong = live(Site(options.binary.resolve(), stack), options.rate, options.port)
    sys.exit("\n".join(wrong) or None)


def live(site: Site, rate: int, port: int) -> list[str]:
    site.must("init")
    file = 'rules = "rules.toml"\n' + nodes("main", range(4), port)
    file += machines("crane", CRANES, "main", "yard") + machines("carrier", 6, "main", "quay")
    (site.dir / "cluster.toml").write_text(file)
    running = [Process(site, "node", f"node-{n}", "--log", "error") for n in range(4)]
    while site.run("status").returncode:
        time.sleep(0.2)
    site.must("key", "issue", "button", "--target", "quay", "--priority", "safety", "--kind", "stop")

    def gateway(endpoint: str) -> Process:
        return Process(site, "watch", "--as", endpoint, "--key", "keys/operator.key")

    hoists, drives = [gateway(f"hoist/{n}") for n in range(CRANES)], [gateway(f"drive/{n}") for n in range(6)]
    button, sleeper = (Process(site, "send", "--key", "keys/button.key") for _ in range(2))
    load, over = Process(site, "send"), threading.Event()
    sleeper.post([{**STOP, "within_ms": 2000}])
    time.sleep(2)
    sleeper.child.send_signal(signal.SIGSTOP)
    signals = [len(it.lines) for it in hoists]
    order = {"kind": "locked", "message": {"container": "A"}, "priority": "control", "within_ms": 300}
    batch = [{**order, "to": f"crane/{n % CRANES}"} for n in range(rate // 100)]
    senders = [
        threading.Thread(target=keep_posting, args=(gap, post, over), daemon=True)
        for gap, post in [
            (0.01, lambda: load.post(batch)),
            (1 / STOPS_A_SECOND, lambda: button.post([{**STOP, "within_ms": 20}])),
        ]
    ]
    for sender in senders:
        sender.start()

    def phase(name: str, act: Callable[[], object]) -> None:
        began, first = time.monotonic(), (button.posted, load.posted)
        act()
        took, last = time.monotonic() - began, (button.posted, load.posted)
        time.sleep(1)
        stops, sends = button.outcomes(first[0], last[0]), load.outcomes(first[1], last[1])
        failed = [sum(set(it) != {"delivered"} for it in all_) for all_ in (stops, sends)]
        print(
            f"{name}: {took:.1f} s; {failed[0]} of {len(stops)} stops and {failed[1]} of {len(sends)} sends failed"
        )
        reasons = (json.loads(it) for send in stops + sends for it in send if it != "delivered")
        for why, count in Counter((it["outcome"], it.get("reason")) for it in reasons).items():
            print(f"  {count} {why}")

    def add(entries: str, new_nodes: range = range(0), victim: Process | None = None) -> None:
        nonlocal file
        file += entries
        (site.dir / "new.toml").write_text(file)
        running.extend(
            Process(site, "node", f"node-{n}", "--log", "error", "-c", "new.toml") for n in new_nodes
        )
        if victim:
            threading.Timer(1, victim.child.kill).start()
        site.must("apply", "new.toml")

    phase("no change", lambda: time.sleep(5))
    phase("ten carriers", lambda: add(machines("carrier", 10, "main", "quay")))
    zone = nodes("far", range(4, 8), port) + machines("carrier", 8, "far", "quay")
    phase("a zone with eight", lambda: add(zone, range(4, 8)))
    phase("four more, as a node dies", lambda: add(machines("carrier", 4, "main", "quay"), victim=running[0]))
    phase("no change", lambda: time.sleep(5))
    over.set()

    wrong = [f"crane/{n} has braked" for n, it in enumerate(hoists) if len(it.lines) > signals[n]]
    add(machines("carrier", 1, "far", "quay"))
    if '"stopped":true' not in site.must("send", "carrier/28", "where", "--ask", "--within", "1s"):
        wrong.append("a new carrier is not stopped")
    drives += [gateway(f"drive/{n}") for n in range(6, 29)]
    time.sleep(2)
    site.must("send", "quay", "resume", "--broadcast", "--priority", "safety", "--within", "1s")
    time.sleep(1)
    signals = [len(it.lines) for it in drives]
    sleeper.post([{**STOP, "within_ms": 2000}])
    sleeper.child.send_signal(signal.SIGCONT)
    time.sleep(3)
    (told,), braked = (
        sleeper.outcomes(1, 2),
        sum(len(it.lines) > n for it, n in zip(drives, signals, strict=True)),
    )
    print(f"the paused button: {told.count('delivered')} of {len(told)} delivered, and {braked} of 29 braked")
    if set(told) == {"delivered"} and len(told) < 29:
        wrong.append("a stop has left machines out, and reported success")
    return wrong


if __name__ == "__main__":
    main()
