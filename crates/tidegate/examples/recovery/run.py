#!/usr/bin/env python3
"""Wipes, kills and starves three real nodes that have large states, while stops go to six gateways.

    cargo build --release -p tidegate --example recovery
    sudo python3 crates/tidegate/examples/recovery/run.py target/release/examples/recovery TRIAL

Each node has a network namespace of its own. It prints one line of JSON, and exits with 1 if a planner
ends with other bytes or another number of writes than its writer was told.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

NODES = range(3)
CLIENT = 3
PLANNER_BYTES = 100_000
MB = 1_000_000
ACTORS = """
[[actors]]
type = "crane"
count = 6
equipment = true
sets = ["quay"]

[[actors]]
type = "planner"
count = {planners}

[[endpoint]]
name = "hoist"
each = "crane"
"""
RULES = """
[[synchronizer]]
name = "brake"
scope = ["crane"]
trips = [{ message = "stop", default = { pressed_us = 0 }, resume = "resume" }]
"""

Figures = dict[str, object]


def run(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


class Network:
    """A switch with a port for each node, and one for the client."""

    def __init__(self, undo: ExitStack) -> None:
        self.switch, *self.hosts = (f"recovery-{os.getpid()}-{name}" for name in ["switch", *NODES, CLIENT])
        for space in [self.switch, *self.hosts]:
            run(f"ip netns add {space}")
            undo.callback(run, f"ip netns del {space}")
        run(f"ip -n {self.switch} link add name switch up type bridge")
        for port, host in enumerate(self.hosts):
            run(f"ip -n {host} link add wire type veth peer name port{port} netns {self.switch}")
            run(f"ip -n {self.switch} link set port{port} up master switch")
            run(f"ip -n {host} address add {self.address(port)}/24 dev wire")
            run(f"ip -n {host} link set wire up gso_max_segs 1")
            run(f"ip -n {host} link set lo up")

    @staticmethod
    def address(port: int) -> str:
        return f"192.0.2.{port + 1}"

    def narrow(self, mbit: int) -> None:
        for port in NODES:
            for space, device in [(self.hosts[port], "wire"), (self.switch, f"port{port}")]:
                bucket = f"rate {mbit}mbit burst {max(mbit * 125, 4000)} latency 50ms"
                run(f"tc -n {space} qdisc add dev {device} root tbf {bucket}")

    def received(self, port: int) -> int:
        return int(run(f"ip netns exec {self.hosts[port]} cat /sys/class/net/wire/statistics/rx_bytes"))


class Cluster:
    def __init__(self, options: argparse.Namespace, undo: ExitStack) -> None:
        self.program, self.undo, self.network = options.program.resolve(), undo, Network(undo)
        self.home = Path(undo.enter_context(tempfile.TemporaryDirectory(dir=options.data)))
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.peak_memory, self.peak_disk = [0 for _ in NODES], [0 for _ in NODES]
        run(f"{self.program} init {self.home}")
        nodes = (f'[[node]]\nname = "node-{n}"\naddress = "{Network.address(n)}:7400"\n' for n in NODES)
        actors = ACTORS.format(planners=options.state * MB // PLANNER_BYTES)
        (self.home / "cluster.toml").write_text(
            f'name = "recovery"\nrules = "rules.toml"\n{"".join(nodes)}{actors}'
        )
        (self.home / "rules.toml").write_text(RULES)
        for node in NODES if options.trial == "full-disk" else []:
            self.data(node).mkdir(parents=True)
            run(f"mount -t tmpfs -o size={3 * options.state + 500}m tmpfs {self.data(node)}")
            undo.callback(run, f"umount {self.data(node)}")

    def spawn(self, port: int, words: list[str], **pipes: object) -> subprocess.Popen[bytes]:
        command = ["ip", "netns", "exec", self.network.hosts[port], self.program, *words]
        process = subprocess.Popen(command, cwd=self.home, **pipes)
        self.undo.callback(lambda: (process.kill(), process.wait()))
        return process

    def data(self, node: int) -> Path:
        return self.home / "data" / f"node-{node}"

    def log(self, node: int) -> Path:
        return self.home / f"node-{node}.log"

    def start(self, *nodes: int) -> None:
        for node in nodes:
            with self.log(node).open("wb") as log:
                self.nodes[node] = self.spawn(node, ["node", f"node-{node}"], stdout=log, stderr=log)

    def check_alive(self, *nodes: int) -> None:
        for node in nodes:
            if (code := self.nodes[node].poll()) is not None:
                sys.exit(f"node-{node} ended by itself, with {code}:\n{self.log(node).read_text()[-3000:]}")

    def kill(self, *nodes: int) -> None:
        self.measure()
        self.check_alive(*nodes)
        for node in nodes:
            self.nodes[node].kill()
            self.nodes[node].wait()

    def is_ready(self, node: int) -> bool:
        return "is ready" in self.log(node).read_text()

    def await_ready(self, *nodes: int) -> float:
        began = time.monotonic()
        while waiting := [node for node in nodes if not self.is_ready(node)]:
            self.check_alive(*NODES)
            if time.monotonic() - began > 60:
                self.spawn(CLIENT, ["status"]).wait()
                sys.exit(f"node-{waiting[0]} is not ready:\n{self.log(waiting[0]).read_text()[-3000:]}")
            self.wait(0.05)
        return round(time.monotonic() - began, 2)

    def wait(self, seconds: float) -> None:
        until = time.monotonic() + seconds
        while (left := until - time.monotonic()) > 0:
            self.measure()
            time.sleep(min(left, 0.1))

    def measure(self) -> None:
        for node, process in self.nodes.items():
            # A process may have ended, and a file may go while it is counted.
            with suppress(OSError, TypeError):
                peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]
                self.peak_memory[node] = max(self.peak_memory[node], int(peak) * 1024 // MB)
                stored = sum(file.stat().st_blocks * 512 for file in self.data(node).rglob("*"))
                self.peak_disk[node] = max(self.peak_disk[node], stored // MB)

    def written(self, node: int) -> int:
        return int(re.search(r"wchar: (\d+)", Path(f"/proc/{self.nodes[node].pid}/io").read_text())[1])


class Load:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        words = f"load --grow {PLANNER_BYTES} --writes {options.writes} --bytes {options.bytes}".split()
        words += ["--stops", str(options.stops)] + ["--resize"] * options.resize
        self.process = cluster.spawn(CLIENT, words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.process.stdout.readline()
        self.outcomes, self.is_verbose = Counter[str](), options.verbose
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        for line in self.process.stdout:
            self.outcomes = self.outcomes + Counter(json.loads(line))
            if self.is_verbose and re.search(b"not |refused|missed|unconfirmed", line):
                print(f"{time.time():.1f}", line.decode(), end="", file=sys.stderr)

    @contextmanager
    def counting(self, figures: Figures) -> Iterator[None]:
        before = self.outcomes
        yield
        figures.update(sorted((self.outcomes - before).items()))

    def finish(self) -> Figures:
        self.process.stdin.close()
        self.reader.join()
        return {key: self.outcomes[key] for key in ["planners checked", "planners wrong"]}


def catch_up(cluster: Cluster, options: argparse.Namespace) -> Figures:
    """Wipes each node in turn. With --break, it or both others restart once it has half of the state."""
    seconds, crossings, usual = [], [], []
    for node in [n % len(NODES) for n in range(options.times)]:
        cluster.kill(node)
        shutil.rmtree(cluster.data(node))
        cluster.wait(3)
        before, began = cluster.network.received(node), time.monotonic()
        cluster.start(node)
        if options.broken:
            while cluster.network.received(node) - before < options.state * MB / 2:
                cluster.wait(0.02)
            broken = [n for n in NODES if (n == node) == (options.broken == "fetcher")]
            cluster.kill(*broken)
            cluster.start(*broken)
        cluster.await_ready(*NODES)
        seconds.append(round(time.monotonic() - began, 1))
        crossings.append(round((cluster.network.received(node) - before) / options.state / MB, 2))
        before = cluster.network.received(node)
        cluster.wait(3)
        usual.append(
            round((cluster.network.received(node) - before) / 3 * seconds[-1] / options.state / MB, 2)
        )
    return {"ready after s": seconds, "states received": crossings, "usual traffic in that time": usual}


def heavy(cluster: Cluster, options: argparse.Namespace) -> Figures:
    """Kills a node at a random moment, on average every 30 s, for up to 10 s."""
    draw, until, seconds = random.Random(options.seed), time.monotonic() + options.seconds, []
    while True:
        cluster.wait(min(draw.uniform(0, 50), until - time.monotonic()))
        if time.monotonic() >= until:
            return {"kills": len(seconds), "slowest start s": max(seconds, default=0)}
        node = draw.choice(NODES)
        cluster.kill(node)
        killed = time.time()
        cluster.wait(draw.uniform(0, 10))
        cluster.start(node)
        seconds.append(cluster.await_ready(node))
        if options.verbose:
            peaks = cluster.peak_memory, cluster.peak_disk
            print(
                f"{time.time():.1f} node-{node} killed at {killed:.1f}", seconds[-1], *peaks, file=sys.stderr
            )


def blackout(cluster: Cluster, options: argparse.Namespace, load: Load) -> Figures:
    """Kills all three, and times the first stop that is confirmed in time from their start."""
    first, ready = [], []
    for _ in range(options.times):
        cluster.wait(5)
        cluster.kill(*NODES)
        cluster.wait(2)
        before, began = load.outcomes["stop confirmed"], time.monotonic()
        cluster.start(*NODES)
        while load.outcomes["stop confirmed"] == before and time.monotonic() - began < 30:
            time.sleep(0.01)
        first.append(round(time.monotonic() - began, 2))
        ready.append(round(first[-1] + cluster.await_ready(*NODES), 2))
    return {"first stop after s": first, "ready after s": ready}


def full_disk(cluster: Cluster, options: argparse.Namespace) -> Figures:
    """Another program keeps all three disks full for a while, and each node is killed and started meanwhile."""
    is_over = threading.Event()

    def fill(file: Path) -> None:
        with file.open("wb", buffering=0) as junk:
            while not is_over.is_set():
                try:
                    junk.write(bytes(1 << 16))
                except OSError:
                    time.sleep(0.01)
        file.unlink()

    with ThreadPoolExecutor() as fillers:
        fillers.map(fill, [cluster.data(node) / "junk" for node in NODES])
        try:
            for node in NODES:
                cluster.wait(options.seconds / len(NODES))
                cluster.kill(node)
                cluster.start(node)
            cluster.wait(3)
        finally:
            is_over.set()
    seconds = cluster.await_ready(*NODES)
    cluster.wait(3)
    return {"ready s after the space was freed": seconds}


def logged(cluster: Cluster, options: argparse.Namespace) -> Figures:
    """Measures what reaches node 0 and its disk, with no fault."""
    cluster.wait(5)
    received, written = cluster.network.received(0), cluster.written(0)
    cluster.wait(options.seconds)
    received, written = cluster.network.received(0) - received, cluster.written(0) - written
    return {"received MB/s": received / options.seconds / MB, "written MB/s": written / options.seconds / MB}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("trial", choices=["catch-up", "heavy", "blackout", "full-disk", "logged"])
    parser.add_argument(
        "--state", type=int, default=30, help="the planners' MB, all of which each node holds"
    )
    parser.add_argument("--stops", type=float, default=50, help="a second, each to all six cranes")
    parser.add_argument("--writes", type=float, default=100, help="a second, each to a random planner")
    parser.add_argument("--bytes", type=int, default=200, help="that a write changes")
    parser.add_argument("--resize", action="store_true", help="each write also changes its planner's length")
    parser.add_argument("--mbit", type=int, help="limits each node's link, each way")
    parser.add_argument("--times", type=int, default=3, help="wipes or blackouts")
    parser.add_argument("--break", dest="broken", choices=["fetcher", "sources"])
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--data", default="/var/tmp", help="where the nodes' data goes")
    parser.add_argument("--verbose", action="store_true", help="prints failures and kills as they happen")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with ExitStack() as undo:
        cluster = Cluster(options, undo)
        cluster.start(*NODES)
        cluster.await_ready(*NODES)
        load = Load(cluster, options)
        cluster.wait(2)
        if options.mbit:
            cluster.network.narrow(options.mbit)
        trials = {"catch-up": catch_up, "heavy": heavy, "full-disk": full_disk, "logged": logged}
        trials["blackout"] = lambda *given: blackout(*given, load)
        figures: Figures = {}
        with load.counting(figures):
            figures |= trials[options.trial](cluster, options)
        figures |= {"peak memory MB": cluster.peak_memory, "peak disk MB": cluster.peak_disk}
        figures |= load.finish() | {"load average": round(os.getloadavg()[0])}
    print(json.dumps(figures))
    sys.exit(0 if figures["planners checked"] and not figures["planners wrong"] else 1)


if __name__ == "__main__":
    main()
