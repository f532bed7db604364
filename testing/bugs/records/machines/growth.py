#!/usr/bin/env python3
"""Adds machines, sets and zones by `apply`, while nodes fail and buttons that have missed the change stop the quay."""

import random
import signal
import subprocess
import sys
import threading
from collections import Counter
from contextlib import ExitStack

sys.dont_write_bytecode = True
import verdicts
from faults import dropping
from rig import Button, Cluster, need, now, say, sleep, udp_ports
from world import rules

FOREVER = float("inf")
WHEELS = '[[endpoint]]\nname = "wheels"\neach = "carrier"\n'


def carriers(node, sets):
    return f'[[actors]]\ntype = "carrier"\ncount = 1\nequipment = true\nnode = "n{node}"\nsets = {sets}\n'


class Yard:
    def __init__(self, seed):
        self.rng, self.machines = random.Random(seed), ["carrier/0"]
        self.cluster = Cluster(carriers(0, ["quay"]) + WHEELS, rules("field", ["carrier"]))
        self.cluster.write("first.toml", self.cluster.read("cluster.toml"))
        self.record = dict(sends=[], added={}, applies=[], probes=[])
        self.buttons = {it: self.old_button() for it in ("steady", "paused", "cut", "deaf")}
        self.operator, self.is_over = Button(self.cluster), threading.Event()

    def old_button(self):
        return Button(self.cluster, "-c", "first.toml")

    def send(self, button, by, to, kind, meanwhile=lambda: None):
        record = dict(by=by, to=to, kind=kind, sent=now(), done=FOREVER, outcomes={})
        self.record["sends"].append(record)
        priority, how = "control" if kind == "drive" else "safety", "broadcast" if to == "quay" else "to"
        line = button.post(to, kind, dict(kind=kind, by=by), priority, 100 if kind == "drive" else 300, how)
        meanwhile()
        button.sync()
        reports = button.out.get(line, [])
        record.update(done=now(), outcomes={it["to"]: it["outcome"] for it in reports if "outcome" in it})
        record["succeeded"] = {it.get("outcome") for it in reports} == {"delivered"}
        return record["succeeded"]

    def keep_driving(self, seed):
        rng, button = random.Random(seed), self.old_button()
        while not self.is_over.wait(rng.expovariate(100)):
            self.send(button, "driver", rng.choice(self.machines + self.machines[-2:] * 3), "drive")

    def keep_stopping(self):
        rng, button = random.Random(self.rng.random()), self.buttons["steady"]
        while not self.is_over.wait(rng.uniform(0.2, 1.5)):
            self.send(button, "steady", "quay", "stop")
            sleep(rng.choice([0.05, 0.3, 2]))
            any(self.send(button, "steady", "quay", "resume") for _ in range(20))

    def resume(self, by):
        for machine in self.machines:
            any(self.send(self.operator, by, machine, "resume") for _ in range(10))

    def drive_all(self):
        since, unmoved = now(), self.machines
        while unmoved and now() < since + 20:
            self.resume("default")
            unmoved = [it for it in unmoved if not self.send(self.operator, "driver", it, "drive")]
        self.record["probes"].append((unmoved, self.cluster.run("stops").stdout if unmoved else ""))

    def addition(self):
        """Writes the next file, and starts the nodes of a new zone."""
        cluster, rng, text = self.cluster, self.rng, ""
        count = len(cluster.nodes)
        new = range(count, count + 3 * (count < 6 and rng.random() < 0.4))
        for n in new:
            text += f'[[node]]\nname = "n{n}"\naddress = "{cluster.ip(n)}:7400"\nzone = "yard"\n'
        names = [f"carrier/{len(self.machines) + n}" for n in range(rng.randint(1, 2))]
        for _ in names:
            sets = ["quay", *[f"lane-{len(self.machines)}"] * rng.randrange(2)]
            text += carriers(rng.choice(new or range(count)), sets)
        cluster.write("next.toml", cluster.run("layout").stdout + "\n" + text + WHEELS)
        cluster.start(*new, args=["-c", "next.toml"])
        return names, count

    def apply(self, old_nodes):
        """A node fails during the command, which may be killed too."""
        cluster, rng, words = self.cluster, self.rng, ["apply", "-c", "next.toml", "--timeout", "30"]
        first = cluster.spawn(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        sleep(rng.uniform(0, 2))
        rng.random() < 0.3 and first.kill()
        n, how = rng.randrange(old_nodes), rng.choice(["kill", "pause", "unpause"])
        getattr(cluster, how)(n)
        sleep(rng.choice([0.1, 0.5, 2]))
        cluster.start(n, args=["-c", "first.toml"] * (n < 3)) if how == "kill" else cluster.unpause(n)
        first.wait()
        done = cluster.run(*words)
        self.record["applies"].append((done.returncode, (done.stdout + done.stderr)[-600:]))
        need(done.returncode == 0, done.stdout + done.stderr)
        cluster.write("cluster.toml", cluster.read("next.toml"))
        say(f"{len(self.machines)} machines on {len(cluster.nodes)} nodes, through a {how}")

    def grow(self):
        (names, old_nodes), buttons = self.addition(), self.buttons
        with ExitStack() as absences:
            undo = {it: absences.enter_context(ExitStack()) for it in ("paused", "cut", "deaf")}
            buttons["paused"].proc.send_signal(signal.SIGSTOP)
            undo["paused"].callback(buttons["paused"].proc.send_signal, signal.SIGCONT)
            for name, sides in ("cut", ["dport", "sport"]), ("deaf", ["dport"]):
                ports = "{" + ",".join(map(str, udp_ports(buttons[name].proc.pid))) + "}"
                undo[name].enter_context(dropping(name, *(f"udp {it} {ports}" for it in sides)))
            self.record["added"] |= dict.fromkeys(names, now())
            self.machines = self.machines + names
            self.apply(old_nodes)
            sleep(self.rng.choice([0.3, 2]))
            for name in self.rng.sample([*undo, "late"], 4):
                self.drive_all()
                button = buttons.get(name) or self.old_button()
                self.send(button, name, "quay", "stop", undo.get(name, ExitStack()).close)
                sleep(0.3)
                self.resume(name)
                name in buttons or button.proc.kill()


def one_round(args):
    yard, end = Yard(args.seed), now() + args.seconds
    loads = [threading.Thread(target=yard.keep_driving, args=[n], daemon=True) for n in range(3)]
    loads.append(threading.Thread(target=yard.keep_stopping, daemon=True))
    yard.drive_all()
    for load in loads:
        load.start()
    while now() < end:
        yard.grow()
    yard.record["is_load_alive"] = all(it.is_alive() for it in loads)
    yard.is_over.set()
    for load in loads:
        load.join()
    stops = (it for it in yard.record["sends"] if it["kind"] == "stop")
    print(dict(Counter((it["by"], *sorted({*it["outcomes"].values()})) for it in stops)))
    return yard.record


def checks(record):
    sends = record["sends"]
    drives = [it for it in sends if it["kind"] == "drive" and it["succeeded"]]
    resumes = [it for it in sends if it["kind"] == "resume"]
    yield "load_failed", record["is_load_alive"]
    for unmoved, stops in record["probes"]:
        yield "stuck", not unmoved, unmoved, stops
    for machine, added in record["added"].items():
        resumed = min(
            (it["sent"] for it in resumes if (it["by"], it["to"]) == ("default", machine)), default=FOREVER
        )
        early = [it for it in drives if it["to"] == machine and it["done"] < resumed]
        yield "added_machine_moves", not early, added, resumed, early[:1]
    for stop in (it for it in sends if it["kind"] == "stop"):
        ended = min(
            (it["sent"] for it in resumes if it["by"] == stop["by"] and it["sent"] > stop["sent"]),
            default=FOREVER,
        )
        running = {it["to"] for it in drives if it["done"] < stop["sent"]}
        if stop["succeeded"]:
            yield "stop_skips_machine", running <= {*stop["outcomes"]}, stop, running
        held = {it for it, outcome in stop["outcomes"].items() if outcome == "delivered"}
        during = (it for it in drives if stop["done"] < it["sent"] and it["done"] < ended)
        moves = [it for it in during if stop["succeeded"] or it["to"] in held]
        yield "moves_while_stopped", not moves, stop, moves[:1]


def forget_resumes(record):
    record["sends"] = [it for it in record["sends"] if it["kind"] != "resume"]


CHANGES = dict(
    added_machine_moves=forget_resumes,
    moves_while_stopped=forget_resumes,
    stop_skips_machine=lambda record: [it["outcomes"].pop("carrier/1", None) for it in record["sends"]],
    stuck=lambda record: record["probes"].append((["carrier/1"], "")),
)

if __name__ == "__main__":
    verdicts.main(__doc__, one_round, checks, CHANGES)
