#!/usr/bin/env python3
"""Times `inspect`, `history`, seeds and the C library on a quay with this many actors, on this machine.

cargo build --release -p tidegate-cli -p tidegate-c && bench/operating.py 5260 52600
"""

import argparse
import ctypes
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

FOREVER, SAFETY, UNTIL_OUTCOME = ctypes.c_int64(-1), 1, 2
CRANES, PORT = 60, 7400


class Terms(ctypes.Structure):
    _fields_ = [("priority", ctypes.c_uint32)] + [
        (name, ctypes.c_int64) for name in ("within", "release", "backdate")
    ]


def measure(name: str, action: Callable[[], object], runs: int = 5) -> None:
    times = []
    for _ in range(runs):
        began = time.perf_counter()
        action()
        times.append((time.perf_counter() - began) * 1e3)
    print(f"  {name:<44} median {statistics.median(times):9.3f} ms   most {max(times):9.3f} ms", flush=True)


def time_c(library: Path, site: Path) -> None:
    c, client, hoist, ticket = ctypes.CDLL(str(library)), *(ctypes.c_uint64() for _ in range(3))
    c.tidegate_error.restype = ctypes.c_char_p
    signal, reports, count = ctypes.create_string_buffer(64), ctypes.c_void_p(), ctypes.c_size_t()
    terms, out = Terms(SAFETY, 20_000_000), ctypes.byref

    def call(name: str, *arguments: object) -> None:
        if getattr(c, f"tidegate_{name}")(*arguments):
            raise RuntimeError(c.tidegate_error())

    def stop(send: str, to: bytes) -> None:
        call(send, client, to, b"stop", None, terms, out(ticket))
        call("wait", ticket, UNTIL_OUTCOME, FOREVER, out(reports), out(count))
        call("release", ticket)

    def brake() -> None:
        call("send", client, b"crane/0", b"stop", None, terms, None)
        call("next", hoist, FOREVER, signal)

    files = bytes(site / "cluster.toml"), bytes(site / "keys/operator.key")
    measure("C: connect", lambda: call("connect", *files, out(client)), 1)
    measure("C: attach", lambda: call("attach", client, b"hoist/0", FOREVER, FOREVER, out(hoist)), 1)
    times = []
    for _ in range(200):
        while c.tidegate_next(hoist, ctypes.c_int64(20_000), signal) == 0:
            pass
        began = time.perf_counter()
        brake()
        times.append((time.perf_counter() - began) * 1e3)
    print(
        f"  {'C: from a stop to its signal':<44} median {statistics.median(times):9.3f} ms   most {max(times):9.3f} ms"
    )
    measure("C: from a stop to its outcome", lambda: stop("send", b"crane/1"), 200)
    measure("C: a stop to every actor, to its outcomes", lambda: stop("broadcast", b"quay"))
    call("close", client, FOREVER)


def run(build: Path, nodes: int, actors: int, site: Path) -> None:
    def tidegate(*arguments: str) -> bytes:
        return subprocess.run(
            [build / "tidegate", *arguments], cwd=site, capture_output=True, check=True
        ).stdout

    tidegate("init", "--nodes", str(nodes), "--port", str(PORT))
    text = (site / "cluster.toml").read_text()
    text = text.replace("count = 2\n", f"count = {CRANES}\n").replace(
        "count = 6\n", f"count = {actors - CRANES}\n"
    )
    (site / "cluster.toml").write_text(text)
    print(f"{actors} actors, each with an endpoint, on {nodes} nodes")
    with subprocess.Popen(
        [build / "tidegate", "up", "--log", "error"], cwd=site, stdout=subprocess.PIPE
    ) as up:
        try:
            next(line for line in up.stdout or [] if b"nodes are ready" in line)
            time_c(build / "libtidegate_c.so", site)
            seeds = f"tidegate://127.0.0.1:{PORT}"
            measure("inspect", lambda: tidegate("inspect", "carrier/7"))
            measure("inspect, from one address", lambda: tidegate("inspect", "carrier/7", "-c", seeds))
            measure("history --actor", lambda: tidegate("history", "--actor", "carrier/7"))
            measure(
                f"history, all {len(tidegate('history').splitlines())} events", lambda: tidegate("history"), 3
            )
        finally:
            up.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("actors", type=int, nargs="+")
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--build", type=Path, default=Path("target/release"))
    options = parser.parse_args()
    for actors in options.actors:
        with tempfile.TemporaryDirectory() as site:
            run(options.build.resolve(), options.nodes, actors, Path(site))


if __name__ == "__main__":
    main()
