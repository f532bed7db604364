#!/usr/bin/env python3
"""Gives a cluster on this machine a state of some size, and times its backup, its restore and the start after that.

The program is `turns-lab`, whose actors grow on request. Build it with `testing/bugs/build turns`.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from backups import back_up, run_measured


@contextmanager
def serving(binary: str, directory: Path) -> Iterator[int]:
    """Runs every node, and gives the id of their parent process once they are ready."""
    with subprocess.Popen([binary, "up", "--log", "error"], cwd=directory, stdout=subprocess.PIPE) as up:
        try:
            if not any(line.startswith(b"All ") for line in up.stdout or []):
                raise SystemExit("The nodes did not start.")
            yield up.pid
        finally:
            up.terminate()


def cluster_file(options: argparse.Namespace) -> str:
    nodes = "".join(
        f'[[node]]\nname = "node-{number}"\naddress = "127.0.0.1:{options.port + 3 * number}"\n'
        for number in range(options.nodes)
    )
    return f'version = 1\n{nodes}[[actors]]\ntype = "rig"\ncount = {options.actors}\nequipment = true\n'


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/checks/turns-lab"))
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="where all files go")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--actors", type=int, default=600)
    parser.add_argument("--bytes", type=int, default=100_000, help="the size of each actor's state")
    parser.add_argument("--port", type=int, default=7100)
    options = parser.parse_args()
    binary = str(options.binary.resolve())
    with tempfile.TemporaryDirectory(dir=options.data) as name:
        directory = Path(name)
        subprocess.run([binary, "init"], cwd=directory, check=True, capture_output=True)
        (directory / "cluster.toml").write_text(cluster_file(options))
        grow = {"kind": "plain", "message": {"then": f"grow {options.bytes}"}}
        lines = "".join(json.dumps({"to": f"rig/{number}"} | grow) + "\n" for number in range(options.actors))
        with serving(binary, directory) as up:
            send = [binary, "send", "--within", "30s", "--window", "8"]
            subprocess.run(send, cwd=directory, input=lines, text=True, check=True, stdout=subprocess.DEVNULL)
            if not back_up([binary, "backup", "backup"], directory, up):
                return 1
        if not run_measured([binary, "restore", "backup"], directory, lambda: None):
            return 1
        began = time.monotonic()
        with serving(binary, directory):
            print(f"The restored nodes were ready after {time.monotonic() - began:.1f} s.")
    return 0


if __name__ == "__main__":
    raise SystemExit(main())
