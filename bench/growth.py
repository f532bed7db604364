#!/usr/bin/env python3
"""Counts what grows with the cluster in a node, a client and a gateway.

    cargo build --release -p tidegate-drill --example cost -p tidegate-cli --bin tidegate
    bench/growth.py traffic 50 200 1000
    bench/growth.py process 50 200 1000
    bench/growth.py drill 200 1000

`traffic` simulates thousand.toml with gateways, cut to each size, at `--share` of its rates. `process` runs `check` and
one real node on a cluster file of each size, with no other node running. `drill` runs the same scenario without
gateways on real processes, which take over 120 MB of memory each.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from sweep import Table, as_toml, with_settings

ROOT = Path(__file__).resolve().parent.parent
BUILT = ROOT / "target/release"
SECONDS = 4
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


def run_drill(nodes: int, share: float, scratch: Path) -> None:
    file, result = scratch / "scenario.toml", scratch / "report.json"
    settings: Table = {"terminal.gateways": False, "warmup": "10s", "duration": "20s"}
    file.write_text(as_toml(with_settings(cut_to(nodes, share), settings)))
    subprocess.run([BUILT / "tidegate", "drill", file, "--data", "/dev/shm", "--json", result], check=False)
    print(
        f"{nodes} nodes were ready after {json.loads(result.read_text())['ready_after_s']:.1f} s", flush=True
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


def count_process(nodes: int, scratch: Path) -> None:
    program = BUILT / "tidegate"
    subprocess.run([program, "init"], cwd=scratch, check=True, stdout=subprocess.DEVNULL)
    (scratch / "cluster.toml").write_text(as_toml(cluster_file(nodes) | {"rules": "rules.toml"}))
    print(f"{nodes} nodes")
    for command in (["check"], ["node", "edge-0", "--log", "error"]):
        child = subprocess.Popen([program, *command], cwd=scratch, stdout=subprocess.DEVNULL)
        own = ""
        if command[0] == "node":
            time.sleep(SECONDS)
            kib = re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{child.pid}/status").read_text())[0]
            own = f", {int(kib) / 1024:.1f} MiB of its own at the end"
            child.terminate()
        _, status, usage = os.wait4(child.pid, 0)
        if status:
            raise subprocess.CalledProcessError(status, command)
        seconds, most = usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024
        print(f"  {command[0]:6}{seconds:6.2f} s of processor time, {most:.1f} MiB at most{own}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["traffic", "process", "drill"])
    parser.add_argument("nodes", type=int, nargs="+", help=f"multiples of {ZONE_NODES}, from 50 on")
    parser.add_argument("--share", type=float, default=0.05)
    arguments = parser.parse_args()
    for nodes in arguments.nodes:
        with tempfile.TemporaryDirectory() as scratch:
            if arguments.what == "traffic":
                count_traffic(nodes, arguments.share, Path(scratch))
            elif arguments.what == "drill":
                run_drill(nodes, arguments.share, Path(scratch))
            else:
                count_process(nodes, Path(scratch))


if __name__ == "__main__":
    main()
