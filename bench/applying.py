#!/usr/bin/env python3
"""Times `apply` on many processes of this machine, while the first zone is stopped again and again.

Usage: applying.py HARBOUR_BINARY NODES [FIRST_PORT]. Zones have ten nodes, ten cranes and fifty carriers.
"""

import contextlib
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RULES = Path(__file__).resolve().parent.parent / "crates/harbour/rules.toml"
ENDPOINTS = "[[endpoint]]\nname = 'hoist'\neach = 'crane'\n[[endpoint]]\nname = 'drive'\neach = 'carrier'\n"
STOP = (
    "send",
    "z0",
    "stop",
    "{}",
    "--broadcast",
    "--priority",
    "safety",
    "--within",
    "20ms",
    "--key",
    "keys/z0.key",
)


def machines(kind: str, count: int, zone: int) -> str:
    return f"[[actors]]\ntype = '{kind}'\ncount = {count}\nequipment = true\nzone = 'z{zone}'\nsets = ['z{zone}']\n"


def cluster_file(nodes: int, port: int) -> str:
    text = "rules = 'rules.toml'\n"
    for n in range(nodes):
        text += f"[[node]]\nname = 'n{n}'\naddress = '127.0.0.1:{port + 3 * n}'\nzone = 'z{n // 10}'\n"
    for zone in range(nodes // 10):
        text += machines("crane", 1, zone) + machines("crane", 9, zone) + machines("carrier", 50, zone)
    return text + ENDPOINTS


def main(binary: Path, nodes: int, port: int, site: Path, stack: contextlib.ExitStack) -> None:
    def run(*arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([binary, *arguments], cwd=site, capture_output=True, text=True, check=False)

    run("init")
    shutil.copy(RULES, site)
    (site / "cluster.toml").write_text(cluster_file(nodes, port))
    run("key", "issue", "z0", "--target", "z0", "--priority", "safety", "--kind", "stop").check_returncode()
    for n in range(nodes):
        node = subprocess.Popen(
            [binary, "node", f"n{n}", "--log", "error"], cwd=site, stdout=subprocess.DEVNULL
        )
        stack.callback(node.wait)
        stack.callback(node.kill)
    give_up = time.monotonic() + 120
    while (status := run("status")).returncode:
        assert time.monotonic() < give_up, status.stdout[:1500] + status.stderr
        time.sleep(1)

    # The nodes' own files stay as they are.
    (site / "new.toml").write_text(cluster_file(nodes, port).replace("rules.toml", "new-rules.toml"))
    shutil.copy(RULES, site / "new-rules.toml")
    for what, name, old, new in [
        ("no change", "new.toml", "", ""),
        ("buy 100 carriers", "new.toml", ENDPOINTS, machines("carrier", 100, 0) + ENDPOINTS),
        ("change a window", "new-rules.toml", "150ms", "120ms"),
        ("move a crane", "new.toml", "sets = ['z0']", "sets = ['z1']"),
        ("retire a crane", "new.toml", "count = 9\n", "count = 9\nretired = ['crane/1']\n"),
    ]:
        (site / name).write_text((site / name).read_text().replace(old, new, 1))
        began, stops = time.monotonic(), []
        line = [binary, "apply", "new.toml"] if old else ["sleep", "8"]
        command = subprocess.Popen(line, cwd=site, stdout=subprocess.DEVNULL)
        while command.poll() is None:
            stops.append(run(*STOP))
            time.sleep(0.02)
        failed = [stop for stop in stops if stop.returncode]
        print(f"{what}: {time.monotonic() - began:.1f} s; {len(failed)} of {len(stops)} stops failed")
        for stop in failed[:2]:
            print(
                "   ",
                next((it for it in (stop.stdout + stop.stderr).splitlines() if "delivered" not in it), "")[
                    :150
                ],
            )
        assert command.returncode == 0


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as processes:
        first_port = int(sys.argv[3]) if len(sys.argv) > 3 else 21000
        main(Path(sys.argv[1]).resolve(), int(sys.argv[2]), first_port, Path(scratch), processes)
