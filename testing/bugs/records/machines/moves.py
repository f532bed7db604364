#!/usr/bin/env python3
"""Moves and retires machines and a zone by `apply`, while nodes fail and buttons that have missed it stop and resume."""

import argparse
import json
import random
import signal
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from itertools import zip_longest
from typing import Any

sys.dont_write_bytecode = True
import verdicts
from faults import CAUGHT_UP_S, dropping
from rig import Button, Cluster, need, now, say, sleep, udp_ports, wait_for
from world import Fields, Gateway, rules

FOREVER = float("inf")
SETS = ["quay", "yard"]
MACHINES = [f"carrier/{n}" for n in range(7)]
# Each set keeps one member, from which a joiner can learn its stops.
ANCHORS = dict(zip(MACHINES, SETS))
ABSENCES = ["paused", "cut", "deaf", "half"]
HOLDERS = [*ABSENCES, "late", "steady", "keeper"]


def wheels(machine: str) -> str:
    return machine.replace("carrier", "wheels")


def ports_of(*processes: subprocess.Popen[str]) -> str:
    running = (it for it in processes if it.poll() is None)
    return "{" + ",".join(str(port) for it in running for port in udp_ports(it.pid)) + "}"


class Port:
    def __init__(self, seed: int, zones: list[str], hosts: int, pairing: str, more_rules: str = "") -> None:
        """The machines live on the first `hosts` nodes."""
        self.rng = rng = random.Random(seed)
        self.zones = zones
        self.nodes = [*range(len(self.zones))]
        self.retirements: str = ""
        self.homes = {it: rng.choice(self.nodes[:hosts]) for it in MACHINES}
        self.sets = {it: [ANCHORS.get(it) or rng.choice(SETS)] for it in MACHINES}
        self.machines: list[str] = [*MACHINES]
        # A node that hears only the gateways and the button `half`, which reaches no other node.
        self.island: int | None = None
        self.cluster = cluster = Cluster(self.entries(), rules(pairing, ["carrier"]) + more_rules, zones)
        grant = "--any-target", "--any-kind", "--priority", "safety"
        self.keys = {it: cluster.key(it, *grant) for it in HOLDERS if pairing == "sender"}
        cluster.write("first.toml", cluster.read("cluster.toml"))
        self.head = cluster.read("cluster.toml").removesuffix(self.entries())
        self.gateways = {it: Gateway(cluster, wheels(it), n) for n, it in enumerate(MACHINES)}
        # A stay lasts from an `unpark` to the next `park`. Its sets are in force from some time after `since`.
        self.stays = {
            it: [dict(sets=self.sets[it], since=0, began=0, ended=FOREVER, parked=FOREVER)] for it in MACHINES
        }
        signals = {it: gateway.record["signals"] for it, gateway in self.gateways.items()}
        self.record: Fields = dict(pairing=pairing, sends=[], probes=[], stays=self.stays, signals=signals)
        self.buttons = {it: self.old_button(it) for it in ABSENCES}
        # A holder's second button, which is never cut off.
        self.desks = {it: Button(cluster, key=key) for it, key in self.keys.items()}
        self.operator, self.is_over = Button(cluster), threading.Event()

    def entries(self) -> str:
        actor = '[[actors]]\ntype = "carrier"\ncount = 1\nequipment = true\nnode = "n{}"\n'
        text = "".join(map(actor.format, self.homes.values()))
        for name in SETS:
            members = json.dumps([it for it in MACHINES if name in self.sets[it]])
            text += f'[[set]]\nname = "{name}"\nmembers = {members}\n'
        return text + '[[endpoint]]\nname = "wheels"\neach = "carrier"\n' + self.retirements

    def old_button(self, holder: str) -> Button:
        key = self.keys.get(holder, "keys/operator.key")
        return Button(self.cluster, "-c", "first.toml", "--braked", key=key)

    def send(self, button: Button, by: str, to: str, kind: str, then: Callable[[], object] = int) -> bool:
        record: Fields = dict(by=by, to=to, kind=kind, sent=now(), done=FOREVER, outcomes={}, succeeded=False)
        self.record["sends"].append(record)
        line = button.post(
            to, kind, dict(kind=kind, by=by), "safety", 300, "broadcast" if to in SETS else "to"
        )
        then()
        button.sync()
        said = button.out.get(line, [])
        outcomes = {it["to"]: it["outcome"] for it in said if "outcome" in it}
        not_braked = next((it["not_braked"] for it in said if "not_braked" in it), None)
        succeeded = {*outcomes.values()} == {"delivered"}
        record.update(done=now(), outcomes=outcomes, not_braked=not_braked, succeeded=succeeded)
        return succeeded

    def insist(self, by: str, to: str, kind: str = "resume") -> None:
        button = self.desks.get(by, self.operator)
        any(self.send(button, by, to, kind) or sleep(0.05) for _ in range(40))

    def keep_driving(self) -> None:
        rng, button = random.Random(self.rng.random()), Button(self.cluster, "-c", "first.toml")
        while not self.is_over.wait(rng.expovariate(200)):
            machine = rng.choice(MACHINES + self.machines[-1:] * 4)
            command = dict(to=wheels(machine), priority="control", release_ms=0, within_ms=500, brakes=False)
            button.post(machine, "drive", dict(kind="drive", by="driver", commands=[command]), "control", 100)

    def keep_stopping(self) -> None:
        """One holder stops one set or both, and resumes them one by one."""
        rng, button = random.Random(self.rng.random()), self.old_button("steady")
        while not self.is_over.wait(rng.uniform(0.5, 2)):
            stopped = rng.sample(SETS, rng.randint(1, 2))
            for name in stopped:
                self.send(button, "steady", name, "stop")
            for name in rng.sample(stopped, len(stopped)):
                sleep(rng.choice([0.05, 0.3, 0.3, 1.5]))
                any(self.send(button, "steady", name, "resume") or sleep(0.05) for _ in range(100))

    def free(self, machine: str) -> None:
        for holder in HOLDERS * (machine not in ANCHORS):
            self.insist(holder, machine)

    def drive_all(self) -> None:
        since, unmoved = now(), self.machines
        while unmoved and now() < since + 25:
            for machine in unmoved:
                self.insist("default", machine)
                if now() > since + 3:  # A stop of its old set may have reached it after it was parked.
                    self.free(machine)
            sleep(0.2)
            unmoved = [it for it in unmoved if max(moves(self.record, it), default=0) < since]
        listings = (self.cluster.run(it).stdout for it in ("actors", "stops") if unmoved)
        self.record["probes"].append((unmoved, "".join(listings)))

    def order(self, *words: str) -> None:
        wait_for(f"success of {words}", lambda: self.cluster.run(*words).returncode == 0, 40)

    def fail_node(self) -> str:
        cluster, rng = self.cluster, self.rng
        n, how = (
            rng.choice(self.nodes),
            rng.choice(["kill", "kill", "pause", "cut", "wipe", "calm", "blackout"]),
        )
        if self.island is not None:
            return "island"
        with ExitStack() as undo:
            if how in ("kill", "wipe"):
                cluster.kill(n)
                undo.callback(cluster.start, n, args=["-c", "first.toml"])
            if how == "blackout":
                cluster.kill(*self.nodes)
                undo.callback(cluster.release)
                undo.callback(cluster.healthy)
                undo.callback(cluster.start, *self.nodes, args=["-c", "first.toml"])
            if how == "wipe":
                cluster.copy("nothing", f"data/n{n}")
            if how == "pause":
                cluster.pause(n)
                undo.callback(cluster.unpause, n)
            if how == "cut":
                undo.enter_context(dropping("node", f"ip saddr {cluster.ip(n)}", f"ip daddr {cluster.ip(n)}"))
            sleep(rng.choice([0.1, 0.5, 2, 4]))
        sleep(CAUGHT_UP_S * (how == "wipe"))
        return how

    def apply(self, what: str) -> None:
        """A node fails during the command, which may be killed too."""
        cluster, words = self.cluster, ["apply", "-c", "next.toml", "--timeout", "30"]
        if self.island is None:
            cluster.healthy()
        cluster.run("layout")
        cluster.write("next.toml", self.head + self.entries())
        first = cluster.spawn(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        sleep(self.rng.uniform(0, 2))
        if self.rng.random() < 0.3:
            first.kill()
        how = self.fail_node()
        first.wait()
        done = cluster.run(*words)
        need(done.returncode == 0, done.stdout + done.stderr)
        cluster.write("cluster.toml", cluster.read("next.toml"))
        say(what, "with the fault", how)

    def park(self, machine: str) -> None:
        self.stays[machine][-1]["ended"] = now()
        self.order("park", machine)
        self.stays[machine][-1]["parked"] = now()
        self.machines = [it for it in self.machines if it != machine]

    def go_away(self, name: str, undo: ExitStack) -> None:
        process = self.buttons[name].proc
        if name == "paused":
            process.send_signal(signal.SIGSTOP)
            undo.callback(process.send_signal, signal.SIGCONT)
            return
        ports = ports_of(process)
        near = self.rng.choice(self.nodes)
        some = "{" + ",".join(self.cluster.ip(n) for n in self.nodes if n != near) + "}"
        if name == "half" and self.rng.random() < 0.35:
            self.island, address = near, self.cluster.ip(near)
            heard = ports_of(process, *(it.proc for it in self.gateways.values()))
            links = f"ip saddr {address} udp dport != {heard}", f"ip daddr {address} udp sport != {heard}"
            undo.enter_context(dropping("island", *links))
            undo.callback(setattr, self, "island", None)
        matches = dict(
            cut=[f"udp dport {ports}", f"udp sport {ports}"],
            deaf=[f"udp dport {ports}"],
            half=[f"udp dport {ports} ip saddr {some}", f"udp sport {ports} ip daddr {some}"],
        )
        undo.enter_context(dropping(name, *matches[name]))

    def relocate(self, machine: str, sets: list[str]) -> None:
        self.park(machine)
        self.free(machine)
        self.sets[machine], since = sets, now()
        self.apply(f"{machine} moved to {sets}")
        self.stays[machine].append(dict(sets=sets, since=since, began=now(), ended=FOREVER, parked=FOREVER))
        self.order("unpark", machine)
        self.machines = [*self.machines, machine]

    def move(self) -> None:
        rng = self.rng
        machine = rng.choice([it for it in self.machines if it not in ANCHORS])
        old = self.sets[machine]
        new = rng.choice([it for it in (SETS[:1], SETS[1:], SETS[:1], SETS[1:], SETS) if it != old])
        joined, left = rng.choice([it for it in new if it not in old] or new), rng.choice(old)
        # The buttons may miss two moves, of which the second may undo the first.
        other = rng.choice([machine, *(it for it in self.machines if it not in ANCHORS)])
        earlier = [(other, rng.choice([SETS[:1], SETS[1:], SETS]))] * (rng.random() < 0.4)
        if earlier and other == machine and rng.random() < 0.5:
            new = old
            joined, left = rng.choice(old), rng.choice(SETS)
        with ExitStack() as absences:
            undo = {it: absences.enter_context(ExitStack()) for it in ABSENCES}
            for name in ABSENCES:
                self.go_away(name, undo[name])
            names = rng.sample([*ABSENCES, "late"], 5)

            def come_back(by: str | None, to: str, kind: str) -> str:
                name = names.pop()
                button = self.buttons.get(name) or self.old_button(name)
                end_absence = undo.get(name, ExitStack()).close
                is_still_away = name == "half" and rng.random() < 0.7
                holder = name if self.keys or by is None else by
                self.send(button, holder, to, kind, int if is_still_away else end_absence)
                end_absence()
                sleep(0.3)
                if name == "late":
                    button.proc.kill()
                return name

            is_held_early = rng.random() < 0.5
            # Paired by sender, the stop must be that of the button which then resumes the old set.
            keeper = names[-1 if is_held_early else -2] if self.keys else "keeper"
            if is_held_early:
                self.insist(keeper, joined, "stop")
            for moved, sets in [*earlier, (machine, new)]:
                self.relocate(moved, sets)
            if not is_held_early:
                come_back("default", left, "resume")
                self.insist(keeper, joined, "stop")
            self.insist("default", machine)
            sleep(0.3)
            come_back(keeper, left, "resume")
            self.insist(keeper, joined)
            while names:
                self.drive_all()
                name = come_back(None, joined, "stop")
                self.insist(name, joined)
                for other in (
                    it for it in self.machines if joined not in self.sets[it] and it not in ANCHORS
                ):
                    self.insist(name, other)

    def retire_machine(self) -> None:
        self.park(machine := self.rng.choice([it for it in self.machines if it not in ANCHORS]))
        self.retirements += f'[[retired]]\nactors = ["{machine}"]\n'
        self.apply(f"{machine} retired")
        self.insist("default", self.sets[machine][0])

    def retire_zone(self) -> None:
        self.retirements += '[[retired]]\nzone = "east"\ninto = "west"\n'
        self.apply("east merged")
        self.cluster.healthy()
        self.head = self.head.replace('zone = "east"\n', 'zone = "east"\nretired = true\n')
        self.nodes = self.nodes[:3]
        self.apply("east's nodes retired")
        self.cluster.healthy()
        self.cluster.kill(3, 4, 5)

    def change(self) -> None:
        changes = [self.move] * 5 + [self.retire_machine] * (len(self.machines) > 4)
        self.rng.choice(changes + [self.retire_zone] * (len(self.nodes) > 3))()
        self.cluster.healthy()
        self.drive_all()


def one_round(args: argparse.Namespace) -> Fields:
    zones = ["west"] * 3 + ["east"] * 3 * (args.seed % 2)
    return run(Port(args.seed, zones, len(zones), "sender" if args.seed % 4 > 1 else "field"), args.seconds)


def run(port: Port, seconds: float) -> Fields:
    end = now() + seconds
    loads = [threading.Thread(target=it, daemon=True) for it in (port.keep_driving, port.keep_stopping)]
    loads[0].start()
    port.drive_all()
    loads[1].start()
    while now() < end:
        port.change()
    port.record["is_load_alive"] = all(it.is_alive() for it in loads)
    port.is_over.set()
    for load in loads:
        load.join()
    for gateway in port.gateways.values():
        gateway.end("leave")
    broadcasts = (it for it in port.record["sends"] if it["to"] in SETS)
    print(dict(Counter((it["by"], it["kind"], *sorted({*it["outcomes"].values()})) for it in broadcasts)))
    return port.record


def moves(record: Fields, machine: str) -> list[float]:
    """When the turns began whose commands the machine's gateway was handed."""
    return [it["more"]["began"] for it in record["signals"][machine] if it["what"] == "command"]


def first_resume(record: Fields, by: str, targets: list[str], since: float) -> float:
    is_anyones = (record["pairing"], by) == ("sender", "default")
    resumes = (it for it in record["sends"] if it["kind"] == "resume" and (is_anyones or it["by"] == by))
    return min((it["sent"] for it in resumes if it["to"] in targets and it["done"] > since), default=FOREVER)


def check_stays(record: Fields, machine: str) -> Iterator[tuple[Any, ...]]:
    stays, moved = record["stays"][machine], moves(record, machine)
    for stay, later, next_stay in zip_longest(stays, stays[1:], stays[2:]):
        unparked = later["began"] if later else FOREVER
        if stay["parked"] < FOREVER:
            wrong = [it for it in moved if stay["parked"] < it < unparked]
            yield "parked_machine_moves", not wrong, machine, stay, wrong[:1]
        if later:
            resumed = first_resume(record, "default", [machine, *later["sets"]], unparked)
            # After the next move, the resume of the newest sets frees it.
            until = min(resumed, next_stay["began"] if next_stay else FOREVER)
            wrong = [it for it in moved if unparked < it < until]
            yield "moves_before_resume", not wrong, machine, later, wrong[:1]


def check_stop(record: Fields, stop: Fields, machine: str) -> Iterator[tuple[Any, ...]]:
    name, moved = stop["to"], moves(record, machine)
    stays = [it for it in record["stays"][machine] if name in it["sets"]]
    is_running = any(
        stop["done"] < stay["ended"] and any(stay["began"] < it < stop["sent"] for it in moved)
        for stay in stays
    )
    if stop["succeeded"] and is_running:
        yield "stop_skips_machine", machine in stop["outcomes"], machine, stop
    not_braked = stop.get("not_braked")
    if not_braked == [] and is_running or machine in {*stop["outcomes"]} - {*(not_braked or MACHINES)}:
        trips = (it for it in record["signals"][machine] if it["what"] == "trip")
        yield (
            "false_braked",
            any(it["before"] < stop["done"] and stop["sent"] < it["at"] for it in trips),
            stop,
        )

    # A resume to the machine alone does not end a stop that it is given when it joins later.
    spans = [(stop["sent"], 0.0, FOREVER)] * (stop["outcomes"].get(machine) == "delivered")
    for stay in stays if stop["succeeded"] else []:
        before = [it for it in record["stays"][machine] if it["began"] < stay["began"]][-1:]
        joined = stay["since"] if before and name not in before[0]["sets"] else None
        if joined or stay["began"] < stop["sent"]:
            spans.append((max(stop["sent"], joined or 0), stay["began"], stay["ended"]))
    set_resumed = first_resume(record, stop["by"], [name], stop["sent"])
    for since, began, ended in spans:
        ended = min(ended, set_resumed, first_resume(record, stop["by"], [machine], since))
        if (began := max(began, stop["done"])) < ended:
            wrong = [it for it in moved if began < it < ended]
            yield "moves_while_stopped", not wrong, machine, stop, wrong[:1], record["stays"][machine]


def checks(record: Fields) -> Iterator[tuple[Any, ...]]:
    yield "load_failed", record["is_load_alive"]
    for unmoved, listing in record["probes"]:
        yield "stuck", not unmoved, unmoved, listing
    for machine in MACHINES:
        yield from check_stays(record, machine)
        for stop in (it for it in record["sends"] if it["kind"] == "stop"):
            yield from check_stop(record, stop, machine)


def forget_resumes(record: Fields) -> None:
    record["sends"] = [it for it in record["sends"] if it["kind"] != "resume"]


def move_when_unparked(record: Fields) -> None:
    """At the start of one stay, which another follows if any does."""
    machine = max(MACHINES, key=lambda it: len(record["stays"][it]))
    began = record["stays"][machine][1]["began"] + 1e-6
    record["signals"][machine].append(dict(what="command", more=dict(began=began)))


def forget_trips(record: Fields) -> None:
    record["signals"][MACHINES[0]] = [it for it in record["signals"][MACHINES[0]] if it["what"] != "trip"]


CHANGES = dict(
    moves_before_resume=move_when_unparked,
    moves_while_stopped=forget_resumes,
    false_braked=forget_trips,
    parked_machine_moves=lambda record: record["stays"][MACHINES[0]][0].update(parked=0),
    stop_skips_machine=lambda record: [it["outcomes"].pop(MACHINES[0], None) for it in record["sends"]],
    stuck=lambda record: record["probes"].append((MACHINES[:1], "")),
)

if __name__ == "__main__":
    verdicts.main(__doc__, one_round, checks, CHANGES)
