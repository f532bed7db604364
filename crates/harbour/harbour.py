"""One terminal's processes on this machine, and the operator's commands. Output goes to logs/."""

import argparse
import contextlib
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

import psycopg

HERE = Path(__file__).resolve().parent
# The first port in cluster.toml.
FIRST_PORT = 27400
PATIENCE_S = 120
# PostgreSQL refuses to run as root.
DATABASE_USER = "nobody" if os.getuid() == 0 else None


def named(sort: str, first: int, end: int) -> list[str]:
    return [f"{sort}/{index}" for index in range(first, end)]


NORTH = named("crane", 0, 3) + named("carrier", 0, 6)
SOUTH = named("crane", 3, 6) + named("carrier", 6, 12)


def entry(sort: str, count: int, zone: str) -> str:
    """With their endpoints, since an entry for those covers only the actors above it."""
    return (
        f'[[actors]]\ntype = "{sort}"\ncount = {count}\nzone = "{zone}"\nequipment = true\nsets = ["{zone}"]\n'
        f'\n[[endpoint]]\nname = "{"hoist" if sort == "crane" else "drive"}"\neach = "{sort}"'
    )


def options(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path, help="a new one, for the files, data and logs")
    parser.add_argument("--binaries", type=Path, default=HERE / "../../target/release")
    parser.add_argument("--port", type=int, default=FIRST_PORT, help="the first of 30 UDP ports on loopback")
    return parser


def database_program(name: str) -> str:
    folders = [os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))]
    return shutil.which(name, path=os.pathsep.join(folders)) or sys.exit(f"no `{name}`; install PostgreSQL")


def wait_for(what: str, has_happened: Callable[[], object]) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while True:
        # The database may be starting.
        with contextlib.suppress(psycopg.OperationalError):
            if has_happened():
                return
        if time.monotonic() > give_up:
            raise TimeoutError(f"waited in vain for {what}")
        time.sleep(0.1)


class Harbour:
    def __init__(self, directory: Path, binaries: Path, first_port: int, stop_within: str = "20ms") -> None:
        self.directory, self.first_port, self.stop_within = directory, first_port, stop_within
        self.binary = binaries / "harbour-1"
        self.seeds = "tidegate://" + ",".join(self.address(node) for node in (0, 2, 5))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        (directory / "logs").mkdir(parents=True)
        self.run("init")
        shutil.copy(HERE / "rules.toml", directory)
        file = (HERE / "cluster.toml").read_text()
        moved = re.sub(r":(\d+)", lambda port: f":{int(port[1]) - FIRST_PORT + first_port}", file)
        (directory / "cluster.toml").write_text(moved)
        self.database_files = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.database = f"host={self.database_files.name} user=port dbname=postgres"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.end(*self.processes.keys() - {"postgres"}, how=signal.SIGKILL)
        # PostgreSQL then ends its own children, and frees its shared memory.
        self.end(*self.processes, how=signal.SIGQUIT)
        self.database_files.cleanup()

    def address(self, node: int) -> str:
        return f"127.0.0.1:{self.first_port + 3 * node}"

    def attempt(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.binary, *arguments], cwd=self.directory, capture_output=True, text=True, check=False
        )

    def run(self, *arguments: str) -> str:
        done = self.attempt(*arguments)
        if done.returncode:
            raise RuntimeError(f"`{' '.join(arguments)}` failed:\n{done.stdout}{done.stderr}")
        return done.stdout

    def edit(self, file: str, old: str, new: str) -> None:
        before, found, after = (self.directory / file).read_text().partition(old)
        assert found, f"{file} lacks {old}"
        (self.directory / file).write_text(before + new + after)

    def append(self, file: str, text: str) -> None:
        with (self.directory / file).open("a") as out:
            print(f"\n{text}", file=out)

    def apply(self) -> None:
        print(self.run("apply", "--timeout", str(PATIENCE_S)), end="")

    def tell_zone(self, zone: str, kind: str) -> list[str]:
        """Stops or resumes it, and gives the outcomes. It raises unless all are `delivered`."""
        terms = ("--priority", "safety", "--within", self.stop_within)
        return self.run("send", zone, kind, "{}", "--broadcast", *terms).splitlines()

    def key(self, name: str, *grant: str) -> str:
        if not (self.directory / f"keys/{name}.key").exists():
            self.run("key", "issue", name, *grant)
        return f"keys/{name}.key"

    def nodes(self) -> list[str]:
        return [node["name"] for node in tomllib.loads((self.directory / "cluster.toml").read_text())["node"]]

    def start(self, name: str, *command: str | Path) -> None:
        user, home = (DATABASE_USER, "/") if name == "postgres" else (None, self.directory)
        with (self.directory / "logs" / name).open("a") as log:
            self.processes[name] = subprocess.Popen(command, cwd=home, user=user, stdout=log, stderr=log)

    def restart_ended(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                self.start(name, *process.args)

    def start_node(self, name: str) -> None:
        """After the first start, a node needs no cluster file."""
        own = ("--keys", "keys/cluster.key", "--data", f"data/{name}")
        self.start(name, self.binary, "node", name, "--cluster", self.seeds, *own)

    def start_first_nodes(self) -> None:
        for name in self.nodes():
            self.start(name, self.binary, "node", name)
        self.wait_until_healthy()

    def start_database(self) -> None:
        """A PostgreSQL server of its own, which listens only on a socket in its data directory."""
        data = self.database_files.name
        shutil.chown(data, DATABASE_USER or os.getuid())
        initdb = [database_program("initdb"), "-U", "port", "-A", "trust", "-E", "UTF8", "-N", data]
        subprocess.run(initdb, cwd=data, user=DATABASE_USER, stdout=subprocess.DEVNULL, check=True)
        self.start("postgres", database_program("postgres"), "-D", data, "-k", data, "-h", "")
        wait_for("the database", lambda: self.query("select 1"))
        self.query((HERE / "tables.sql").read_text())

    def start_feed(self) -> None:
        key = self.key("feed", "--target", "dispatcher", "--kind", "job")
        self.start("feed", sys.executable, HERE / "job_feed.py", self.seeds, key, self.database)

    def start_reader(self) -> None:
        key = self.key("reader", "--topic", "moves")
        self.start("reader", sys.executable, HERE / "moves_to_postgres.py", self.seeds, key, self.database)

    def start_office(self, name: str, *arguments: str) -> None:
        grant = {
            "ships": ["--read"],
            "dashboard": ["--topic", "positions"],
            "probe": ["--target", "crane", "--priority", "control", "--kind", "ping"],
        }[name]
        self.start(
            name, sys.executable, HERE / "office.py", name, self.seeds, self.key(name, *grant), *arguments
        )

    def start_gateway(self, name: str, machines: list[str], move_takes_s: float = 0.1) -> None:
        """One key serves all of them, and so the machines that are bought later."""
        grant = "--priority control --target crane --target carrier --endpoint hoist --endpoint drive"
        key = self.key("gateway", *grant.split())
        arguments = (self.seeds, key, str(move_takes_s), *machines)
        self.start(f"gateway-{name}", sys.executable, HERE / "gateway.py", *arguments)

    def end(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes.pop(name).wait()

    def wait_until_healthy(self) -> None:
        wait_for("a healthy cluster", lambda: self.attempt("status").returncode == 0)

    def log(self, pattern: str, since: float = 0) -> list[list[str]]:
        """The words of the lines that some clients have printed, each after its time."""
        texts = (file.read_text() for file in (self.directory / "logs").glob(pattern))
        lines = (line.split() for text in texts for line in re.findall(r"^\d+\.\d+ .*\n", text, re.MULTILINE))
        return [line for line in lines if float(line[0]) > since]

    def query(self, sql: str, *values: object) -> list[tuple[Any, ...]]:
        with psycopg.connect(self.database) as db:
            rows = db.execute(sql, values or None)
            return rows.fetchall() if rows.description else []

    def add_jobs(self, count: int, zones: list[str]) -> None:
        self.query("insert into jobs (zone) select unnest(%s::text[])", random.choices(zones, k=count))

    def wait_for_box(self, carriers: list[str]) -> None:
        """Until one of these has brought a further box to the yard."""
        sql, now = "select 1 from moves where carrier = any(%s) and at > to_timestamp(%s)", time.time()
        wait_for(f"a box from any of {carriers}", lambda: self.query(sql, carriers, now))
