"""One terminal's processes on this machine, and its operator's commands. Each process writes to logs/NAME."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Self

HERE = Path(__file__).resolve().parent
# The first port in cluster.toml.
FIRST_PORT = 27400
# Only a terminal that is stuck takes this long over anything.
PATIENCE_S = 120
# PostgreSQL refuses to run as root.
DATABASE_USER = "nobody" if os.getuid() == 0 else None


class Event(NamedTuple):
    """A line of a gateway's log, such as `1799434281.5 crane/0 moved 17`."""

    time: float
    machine: str
    what: str
    detail: str


def options(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path, help="a new one, for the cluster's files, data and logs")
    parser.add_argument("--binaries", type=Path, default=HERE / "../../target/release")
    parser.add_argument("--port", type=int, default=FIRST_PORT, help="the first of 27 ports on loopback")
    return parser


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise SystemExit(f"FAILED: {otherwise}")


def wait_for(what: str, has_happened: Callable[[], object]) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not has_happened():
        require(time.monotonic() < give_up, f"waited in vain for {what}")
        time.sleep(0.1)


class Terminal:
    def __init__(self, directory: Path, binaries: Path, first_port: int) -> None:
        self.directory, self.first_port = directory.resolve(), first_port
        self.binary = binaries.resolve() / "terminal"
        require(self.binary.exists(), f"there is no {self.binary}; run `cargo build --release -p terminal`")
        require(not directory.exists(), f"{directory} exists; name a new directory")
        self.seeds = "tidegate://" + ",".join(self.address(node) for node in (0, 2, 4))
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.commands: dict[str, list[str | Path]] = {}
        (directory / "logs").mkdir(parents=True)
        self.run("init")
        shutil.copy(HERE / "rules.toml", directory)
        file = (HERE / "cluster.toml").read_text()
        moved = re.sub(r":(\d+)", lambda port: f":{int(port[1]) - FIRST_PORT + first_port}", file)
        (directory / "cluster.toml").write_text(moved)
        # Apart from the rest, since the database's user must reach it, and a socket's path must be short.
        self.database_files = tempfile.TemporaryDirectory(prefix="terminal-postgres-")
        self.database = f"host={self.database_files.name} port=5432 user=terminal dbname=postgres"

    def __enter__(self) -> Self:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        try:
            if failure:
                # The nodes cannot be asked afterwards.
                for command in "status", "actors", "explain", "history":
                    (self.directory / "logs" / command).write_text(self.attempt(command).stdout)
        finally:
            self.end(*self.processes.keys() - {"postgres"}, how=signal.SIGKILL)
            # On this signal PostgreSQL ends its own children, and frees its shared memory.
            self.end(*self.processes, how=signal.SIGQUIT)
            self.database_files.cleanup()

    # Processes

    def start(self, name: str, *command: str | Path) -> None:
        """With no command, it starts as it did before."""
        self.commands[name] = list(command) or self.commands[name]
        user, home = (DATABASE_USER, Path("/")) if name == "postgres" else (None, self.directory)
        with (self.directory / "logs" / name).open("a") as log:
            self.processes[name] = subprocess.Popen(
                self.commands[name],
                cwd=home,
                user=user,
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                text=True,
            )

    def end(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        for name in names:
            self.processes[name].send_signal(how)
        for name in names:
            self.processes.pop(name).wait()

    def tell(self, name: str, line: str) -> None:
        print(line, file=self.processes[name].stdin, flush=True)

    def log(self, name: str) -> list[str]:
        """Its whole lines so far."""
        return (self.directory / "logs" / name).read_text().split("\n")[:-1]

    def require_running(self) -> None:
        ended = [name for name, process in self.processes.items() if process.poll() is not None]
        require(not ended, f"these have ended by themselves: {ended}")

    # The cluster

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        command: list[str | Path] = [self.binary, *words]
        return subprocess.run(command, cwd=self.directory, capture_output=True, text=True, check=False)

    def run(self, *words: str) -> str:
        done = self.attempt(*words)
        require(done.returncode == 0, f"`{' '.join(words)}`:\n{done.stdout}{done.stderr}")
        return done.stdout

    def insist(self, *words: str) -> str:
        """Repeats a command that fails while a shard has no leader."""
        give_up = time.monotonic() + PATIENCE_S
        while (done := self.attempt(*words)).returncode:
            require(time.monotonic() < give_up, f"`{' '.join(words)}`:\n{done.stdout}{done.stderr}")
            time.sleep(0.1)
        return done.stdout

    def address(self, node: int) -> str:
        return f"127.0.0.1:{self.first_port + 3 * node}"

    def nodes(self) -> list[str]:
        return [node["name"] for node in tomllib.loads((self.directory / "cluster.toml").read_text())["node"]]

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.start(name, self.binary, "node", name)

    def wait_until_whole(self) -> None:
        """Until every replica has all its data. `status` alone would also wait a minute after any late stop."""

        def is_whole() -> bool:
            if not (text := self.attempt("status", "--json").stdout):
                return False
            status = json.loads(text)
            return (
                all(node["state"] == "ready" for node in status["nodes"])
                and not any(shard["trouble"] or shard["learner"] for shard in status["shards"])
                and not any(trouble["name"] == "records_incomplete" for trouble in status["troubles"])
            )

        wait_for("every replica", is_whole)

    def append(self, entries: str) -> None:
        with (self.directory / "cluster.toml").open("a") as file:
            print(f"\n{entries}", file=file)

    def append_machines(self, sort: str, count: int, zone: str) -> None:
        endpoint = {"crane": "hoist", "carrier": "drive"}[sort]
        self.append(f'[[actors]]\ntype = "{sort}"\ncount = {count}\nzone = "{zone}"')
        self.append('equipment = true\nsets = ["fleet"]')
        self.append(f'[[endpoint]]\nname = "{endpoint}"\neach = "{sort}"')

    def apply(self) -> None:
        self.run("apply", "--timeout", str(PATIENCE_S))

    def machines(self, of_set: str, *filters: str) -> list[str]:
        listing = self.insist("actors", "--json", "--set", of_set, *filters)
        return [it["actor"] for it in json.loads(listing)["actors"]]

    def resume(self) -> None:
        self.insist("send", "fleet", "resume", "--broadcast", "--priority", "safety", "--within", "5s")

    # Its clients

    def start_client(self, name: str, grant: str, *arguments: str) -> None:
        self.run("key", "issue", name, *grant.split())
        self.start(name, self.binary.with_name("terminal-client"), self.seeds, f"keys/{name}.key", *arguments)

    def start_gateways(self, machines: list[str]) -> None:
        """A real machine has a process and a key of its own. Here up to 16 share them."""
        for some in (machines[first : first + 16] for first in range(0, len(machines), 16)):
            grant = "--priority control --kind locked --kind done"
            for name in some:
                grant += f" --target {name} --endpoint {name.replace('crane', 'hoist').replace('carrier', 'drive')}"
            self.start_client(f"gateway-{some[0].replace('/', '-')}", grant, "gateway", *some)
        # A gateway's first signal tells it to go safe.
        wait_for(
            "the gateways", lambda: {it.machine for it in self.events() if it.detail == "safe"} >= {*machines}
        )

    def events(self, since: float = 0) -> list[Event]:
        logs = (self.log(file.name) for file in (self.directory / "logs").glob("gateway-*"))
        lines = (line.split() for log in logs for line in log if re.match(r"\d+\.\d+ ", line))
        return [Event(float(at), *rest) for at, *rest in lines if float(at) > since]

    def movers(self, since: float) -> set[str]:
        return {it.machine for it in self.events(since) if it.what == "moved"}

    # The database

    def start_database(self) -> None:
        """A server of its own, which listens only on a socket in its data directory."""
        data = self.database_files.name
        programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
        shutil.chown(data, DATABASE_USER or os.getuid())
        initdb: list[str | Path] = [
            programs / "initdb",
            "-U",
            "terminal",
            "-A",
            "trust",
            "-E",
            "UTF8",
            "-N",
            data,
        ]
        subprocess.run(initdb, cwd=data, user=DATABASE_USER, stdout=subprocess.DEVNULL, check=True)
        self.start("postgres", programs / "postgres", "-D", data, "-k", data, "-p", "5432", "-h", "")
        wait_for("PostgreSQL", lambda: subprocess.call(["pg_isready", "-qd", self.database]) == 0)
        self.query((HERE / "tables.sql").read_text())

    def query(self, sql: str) -> list[str]:
        return subprocess.check_output(["psql", "-XqAt", self.database, "-c", sql], text=True).splitlines()

    def count(self, rows: str) -> int:
        return int(self.query(f"select count(*) from {rows}")[0])

    # The whole

    def open(self) -> None:
        self.start_nodes(*self.nodes())
        self.start_database()
        self.wait_until_whole()
        # On a starved host, a first start can pass for a restart: journal/bugs/first-start-held-2.md.
        self.insist("release", "restart")
        self.start_gateways(self.machines("depot"))
        self.put_to_work(self.machines("fleet"))
        self.start_client("feed", "--target crane --kind job", "feed", self.database)
        self.start_client("reader", "--topic moves", "reader", self.database)

    def put_to_work(self, machines: list[str]) -> None:
        self.start_gateways(machines)
        self.resume()
        self.query(f"insert into machines select unnest(array{machines})")

    def wait_until_idle(self) -> None:
        unfinished = "(select id from jobs except select job from moves) as unfinished"
        wait_for("the last jobs", lambda: self.count("jobs where not is_sent") + self.count(unfinished) == 0)

    def audit(self) -> int:
        """Waits for all planned jobs, and requires that each was lifted once, driven once and stored once."""
        self.wait_until_idle()
        # Machines and topics keep their order, so a job that is yet to run twice does so before these.
        for cranes, carriers in ("crane/%", "carrier/0"), ("crane/0", "carrier/%"):
            self.query(f"""
                insert into jobs (container, crane, carrier) select 'LAST', a.name, b.name
                from machines a, machines b where a.name like '{cranes}' and b.name like '{carriers}'
            """)
            self.wait_until_idle()
        lifts = Counter(self.query("select crane || ' ' || id from jobs"))
        drives = Counter(self.query("select carrier || ' ' || id from jobs"))
        moved = Counter(f"{it.machine} {it.detail}" for it in self.events() if it.what == "moved")
        stored = Counter(self.query("select carrier || ' ' || job from moves"))
        for what, found, wanted in ("moves", moved, lifts + drives), ("rows", stored, drives):
            for fault, which in ("missing", wanted - found), ("extra", found - wanted):
                require(not which, f"{which.total()} {what} are {fault}, such as {[*which][:5]}")
        return drives.total()
