"""Two zones of machines, the people who stop and drive them, and the record of what each did and saw."""

import json
import random
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from rig import Button, CannotRun, Cluster, now, sleep, wait_for

Fields = dict[str, Any]
NODES = {"quay": [0, 1, 2], "yard": [3, 4, 5]}
# The node that leads each machine at first. The cranes share a shard, so each can command the other's boom.
HOMES = {"carrier/0": 0, "carrier/1": 1, "carrier/2": 3, "carrier/3": 4, "crane/0": 2, "crane/1": 2}
ZONES = {machine: "quay" if node < 3 else "yard" for machine, node in HOMES.items()}
CARRIERS, CRANES = [*HOMES][:4], [*HOMES][4:]
OWNERS = {it.replace("carrier", part): it for it in CARRIERS for part in ("wheels", "hoist")}
OWNERS |= {it.replace("crane", "boom"): it for it in CRANES}
HOLDERS = [f"{zone}-{n}" for zone in NODES for n in range(3)]
PEOPLE = [*HOLDERS, "terminal", "default", "local", "driver", "kicker"]
PAIRINGS = {"field": 'paired_by = "by"', "sender": 'paired_by = "@sender"', "key": 'key = "by"'}


def entries() -> str:
    text = "".join(
        f'[[actors]]\ntype = "{machine.split("/")[0]}"\ncount = 1\nequipment = true\nnode = "n{node}"\n'
        for machine, node in HOMES.items()
    )
    for zone in NODES:
        members = json.dumps([it for it in CARRIERS if ZONES[it] == zone])
        text += f'[[set]]\nname = "{zone}"\nmembers = {members}\nmay_join = ["carrier"]\n'
    parts = [("wheels", "carrier"), ("hoist", "carrier"), ("boom", "crane")]
    return text + "".join(f'[[endpoint]]\nname = "{name}"\neach = "{kind}"\n' for name, kind in parts)


def rules(pairing: str, scopes: list[str]) -> str:
    return 'stops = ["halt", "bar"]\n' + "".join(
        f'[[synchronizer]]\nname = "{scope}-brake"\nscope = ["{scope}"]\n'
        'trips = [{ message = "stop", default = { kind = "stop", by = "default" }, resume = "resume" }]\n'
        f'interlock = [{{ message = "drive", after = "stop", until = "resume", {PAIRINGS[pairing]} }}]\n'
        for scope in scopes
    )


def endpoints(machine: str) -> list[str]:
    return [endpoint for endpoint, owner in OWNERS.items() if owner == machine]


class Gateway:
    """One run of the lab's gateway."""

    def __init__(self, cluster: Cluster, endpoint: str, seed: int) -> None:
        self.record: Fields = dict(endpoint=endpoint, started=now(), ended=None, signals=[], upsets=[])
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.proc = cluster.spawn(["gateway", endpoint, str(seed)], **pipes)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        for line in self.proc.stdout:
            self.record["signals"].append(json.loads(line))
        self.record["ended"] = now()

    def tell(self, line: str) -> None:
        try:
            print(line, file=self.proc.stdin, flush=True)
        except BrokenPipeError:
            pass  # It has been detached.

    def end(self, how: str) -> None:
        """By `kill`, or by one of the lab's own endings."""
        if self.proc.poll() is None:
            self.record |= dict(how=how, ending=now())
            self.proc.kill() if how == "kill" else self.tell(how)
        self.proc.wait(30)
        self.reader.join()


class World:
    def __init__(self, profile: str, pairing: str, seed: int) -> None:
        self.profile, self.rng = profile, random.Random(seed)
        scopes = self.rng.choice([["carrier"], [*NODES]])
        self.record: Fields = dict(profile=profile, pairing=pairing, scopes=scopes)
        self.record |= dict(
            sends=[], gateways=[], restarts=[], orders=[], faults=[], lists=[], probes=[], troubles=[]
        )
        zones = [zone for zone, nodes in NODES.items() for _ in nodes]
        self.cluster = Cluster(entries(), rules(pairing, scopes), zones, start=False)
        self.keys = {
            it: self.cluster.key(it, "--any-target", "--any-kind", "--priority", "safety") for it in PEOPLE
        }
        self.buttons: dict[str, Button] = {}
        self.in_use = {
            it: threading.Lock() for it in PEOPLE
        }  # A button pairs outcomes with sends by their order.
        self.gateways: dict[str, Gateway] = {}
        self.locks: list[threading.Lock] = []
        self.threads: list[threading.Thread] = []
        self.is_over = threading.Event()
        # The operator ends no default stop while this is set, so that one must keep its machine still.
        self.is_checking_yard = False

    def ready(self) -> None:
        """Until every shard has its replicas. Unlike the rig's waits, this must never give an order."""

        def is_up() -> bool:
            said = self.cluster.status()
            return bool(said) and (
                all(it["state"] == "ready" for it in said["nodes"])
                and all(it["leader"] and not it["trouble"] for it in said["shards"])
            )

        try:
            wait_for("healthy cluster", is_up, 40)
        except CannotRun:
            print(self.record["faults"][-3:], self.cluster.run("status").stdout, sep="\n")
            raise

    def start_clients(self) -> None:
        self.buttons = {it: Button(self.cluster, key=self.keys[it]) for it in PEOPLE}
        for endpoint in OWNERS:
            self.attach(endpoint)

    def end_clients(self) -> None:
        for gateway in self.gateways.values():
            gateway.end("leave")
        for button in self.buttons.values():
            button.proc.kill()

    def attach(self, endpoint: str) -> None:
        self.gateways[endpoint] = Gateway(self.cluster, endpoint, len(self.record["gateways"]))
        self.record["gateways"].append(self.gateways[endpoint].record)

    def send(self, by: str, to: str, kind: str, priority: str = "safety", **message: Any) -> bool:
        """Sends from the holder's own button to a machine or a zone, and records the outcomes."""
        record = dict(by=by, to=to, kind=kind, sent=now(), done=None, outcomes={})
        record["resume_after"] = message.get("resume_after_ms", 0) / 1000
        self.record["sends"].append(record)
        how, message = "broadcast" if to in NODES else "to", dict(message, kind=kind, by=by)
        with self.in_use[by]:
            reports = self.buttons[by].send(to, kind, message, priority, 200, how)
        record.update(done=now(), outcomes={it["to"]: it["outcome"] for it in reports if "outcome" in it})
        return {*record["outcomes"].values()} <= {"delivered"}

    def post(self, machine: str, kind: str, **message: Any) -> None:
        button, priority = ("kicker", "safety") if kind == "kick" else ("driver", "control")
        self.buttons[button].post(machine, kind, dict(message, kind=kind), priority, 200)

    def resume_everywhere(self, holder: str) -> None:
        """A carrier that has left a stopped zone gets no resume from there, so each also gets its own."""
        for zone in (it for it in NODES if holder not in HOLDERS or holder.startswith(it)):
            any(self.send(holder, zone, "resume") for _ in range(3))
        for carrier in CARRIERS:
            self.send(holder, carrier, "resume")

    def keep_doing(self, step: Callable[[random.Random], float]) -> None:
        """Repeats a step on a thread of its own. The step says how long to wait for the next."""
        lock, rng = threading.Lock(), random.Random(self.rng.random())

        def repeat() -> None:
            wait = 0.0
            while not self.is_over.wait(wait):
                with lock:
                    wait = step(rng)

        self.locks.append(lock)
        self.threads.append(threading.Thread(target=repeat, daemon=True))
        self.threads[-1].start()

    @contextmanager
    def quiet(self) -> Iterator[None]:
        with ExitStack() as stack:
            for lock in self.locks:
                stack.enter_context(lock)
            yield

    def order(self, what: str, zone: str | None = None, seconds: int = 20) -> bool:
        only, since = ["--zone", zone] if zone else [], now()
        done = self.cluster.run("release", what, *only, "--timeout", str(seconds))
        said = (done.stdout + done.stderr)[-300:]
        self.record["orders"].append(dict(what=what, zone=zone, since=since, until=now(), said=said))
        return done.returncode == 0

    def prove_all_move(self, when: str) -> None:
        """With every stop ended, each machine must move. So a round in which none can does not pass."""
        since, unmoved = now(), [*OWNERS]
        while unmoved and now() < since + 25:
            for endpoint in (it for it in unmoved if self.gateways[it].proc.poll() is not None):
                self.attach(endpoint)
            for holder in [*HOLDERS, "terminal", "local", "default"]:
                self.resume_everywhere(holder)
            for endpoint in unmoved:
                command = dict(to=endpoint, priority="control", release_ms=0, within_ms=2000, brakes=False)
                self.post(OWNERS[endpoint], "drive", by=HOLDERS[0], commands=[command])
            sleep(0.3)
            unmoved = [it for it in unmoved if not self.has_driven(it, since)]
        status = self.cluster.run("status").stdout if unmoved else ""
        self.record["probes"].append(dict(when=when, unmoved=unmoved, status=status))

    def has_driven(self, endpoint: str, since: float) -> bool:
        acts = (it["more"] for it in self.gateways[endpoint].record["signals"] if it["what"] == "command")
        return any(it["cause"] == "drive" and it["began"] > since for it in acts)
