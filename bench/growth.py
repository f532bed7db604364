#!/usr/bin/env python3
"""Counts what grows with the cluster in a node, a client and a gateway.

    cargo build --release -p tidegate-drill --example cost -p tidegate-cli --bin tidegate
    bench/growth.py traffic 50 200 1000
    bench/growth.py idle 200 1000

`traffic` simulates thousand.toml with gateways, cut to each size, at `--share` of its rates. The others run real
processes. `idle` starts a cluster with `up`, and leaves it alone. `load` is that share of thousand.toml through a kill
and a pause. `stop` stops every machine of an idle terminal, five times a second.
"""

import argparse
import itertools
import json
import re
import statistics
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from sweep import Table, as_toml, drill, summary, with_settings

ROOT = Path(__file__).resolve().parent.parent
BUILT = ROOT / "target/release"
PROGRAM = BUILT / "tidegate"
SECONDS = 4
SETTLES_IN = 12
ZONE_NODES = 10
FIRST_PORT = 20_000


def cut_to(nodes: int, share: float) -> Table:
    whole = tomllib.loads((ROOT / "scenarios/thousand.toml").read_text())
    part = nodes / whole["cluster"]["nodes"]
    settings: Table = {"warmup": "3s", "duration": f"{SECONDS}s", "fault": [], "cluster.nodes": nodes}
    settings |= {f"terminal.{name}": round(count * part) for name, count in whole["terminal"].items()}
    settings |= {f"traffic.{it['name']}.rate": it["rate"] * part * share for it in whole["traffic"]}
    return with_settings(
        whole, settings | {"terminal.gateways": True, "traffic.re-plan.span": min(nodes, 80)}
    )


def count_traffic(nodes: int, share: float, scratch: Path) -> None:
    file = scratch / "scenario.toml"
    file.write_text(as_toml(cut_to(nodes, share)))
    counts = json.loads(subprocess.check_output([BUILT / "examples/cost", file]))
    print(f"{nodes} nodes: {counts['delivered'] / nodes / SECONDS:.0f} messages a second for each")
    for kind in ("nodes", "clients", "gateways"):
        sent, sessions = ([it[name] for it in counts[kind]] for name in ("datagrams", "sessions"))
        print(
            f"  {kind:9}{statistics.mean(sent) / SECONDS:8.1f} datagrams a second (most {max(sent) / SECONDS:.0f}),"
            f" {statistics.mean(sessions):.0f} sessions (most {max(sessions)})",
            flush=True,
        )


def cluster_file(nodes: int) -> Table:
    zones = [f"zone-{number}" for number in range(nodes // ZONE_NODES)]
    return {
        "node": [
            {
                "name": f"edge-{it}",
                "address": f"127.0.0.1:{FIRST_PORT + 3 * it}",
                "zone": zones[it // ZONE_NODES],
            }
            for it in range(nodes)
        ],
        "actors": [{"type": "crane", "count": 3, "zone": it, "equipment": True, "sets": [it]} for it in zones]
        + [{"type": "carrier", "count": 60, "zone": it, "equipment": True, "sets": [it]} for it in zones],
        "endpoint": [{"name": "hoist", "each": "crane"}, {"name": "drive", "each": "carrier"}],
    }


def processor_seconds(processes: list[str]) -> float:
    threads = (it for process in processes for it in Path("/proc", process, "task").glob("*/schedstat"))
    return sum(int(it.read_text().split()[0]) for it in threads) / 1e9


def measure_idle(nodes: int, seconds: int, scratch: Path) -> None:
    subprocess.run([PROGRAM, "init"], cwd=scratch, check=True, stdout=subprocess.DEVNULL)
    (scratch / "cluster.toml").write_text(as_toml(cluster_file(nodes) | {"rules": "rules.toml"}))
    began, processes = time.monotonic(), list[str]()
    with subprocess.Popen(
        [PROGRAM, "up", "--log", "error"], cwd=scratch, stdout=subprocess.PIPE, text=True
    ) as up:
        try:
            for line in itertools.takewhile(lambda it: not it.startswith("All "), up.stdout or []):
                processes += re.findall(r"\(process (\d+)\)", line)
            started = time.monotonic() - began
            time.sleep(SETTLES_IN)
            before, began = processor_seconds(processes), time.monotonic()
            time.sleep(seconds)
            cores = (processor_seconds(processes) - before) / (time.monotonic() - began)
            statuses = (Path("/proc", it, "status").read_text() for it in processes)
            own = statistics.mean(int(re.findall(r"RssAnon:\s*(\d+)", it)[0]) / 1024 for it in statuses)
        finally:
            up.terminate()
    print(f"{len(processes)} nodes: ready in {started:.1f} s, idle on {cores:.2f} cores, {own:.1f} MiB each")


def run_drill(scenario: Table, seconds: int, scratch: Path) -> None:
    began = time.monotonic()
    report = drill([str(PROGRAM), "drill", "--data", str(scratch)], scenario | {"duration": f"{seconds}s"})
    print(f"{report['nodes']} nodes, {time.monotonic() - began:.0f} s: {summary([report])}")
    for it in report["traffic"].values():
        if "braked" in it:
            figures = ("braked", "brake_p50_ms", "brake_p99_ms", "brake_max_ms", "default_stops")
            print(" ", ", ".join(f"{name} {it[name]}" for name in figures))
    each = report["cores"] * seconds / report["offered_messages"] * 1e6
    print(f"  {each:.0f} microseconds a message; the nodes took {report['node_cores']:.2f} cores", flush=True)


def through_faults(nodes: int, share: float, seconds: int) -> Table:
    faults = [
        {"at": f"{seconds * sixths // 6}s", "do": what, "nodes": "random:1", "lasts": f"{seconds // 6}s"}
        for sixths, what in ((1, "kill"), (4, "pause"))
    ]
    return with_settings(cut_to(nodes, share), {"fault": faults, "terminal.gateways": False, "warmup": "10s"})


def terminal_stop(nodes: int) -> Table:
    zones = nodes // ZONE_NODES
    sizes = {"terminal.zones": zones, "terminal.carriers": 60 * zones, "terminal.cranes": 3 * zones}
    scenario = tomllib.loads((ROOT / "scenarios/terminal-stop-200.toml").read_text())
    return with_settings(scenario, sizes | {"cluster.nodes": nodes, "traffic.terminal-stop.zones": zones})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["traffic", "idle", "load", "stop"])
    parser.add_argument("nodes", type=int, nargs="+", help=f"multiples of {ZONE_NODES}, from 50 on")
    parser.add_argument("--share", type=float, default=0.05)
    parser.add_argument("--seconds", type=int, default=60, help="for real processes")
    parser.add_argument("--data", default="/dev/shm", help="where their data goes")
    arguments = parser.parse_args()
    for nodes in arguments.nodes:
        with tempfile.TemporaryDirectory(dir=arguments.data) as directory:
            share, seconds, scratch = arguments.share, arguments.seconds, Path(directory)
            match arguments.what:
                case "traffic":
                    count_traffic(nodes, share, scratch)
                case "idle":
                    measure_idle(nodes, seconds, scratch)
                case "load":
                    run_drill(through_faults(nodes, share, seconds), seconds, scratch)
                case _:
                    run_drill(terminal_stop(nodes), seconds, scratch)


if __name__ == "__main__":
    main()
