#!/usr/bin/env python3
"""Machines are bought, moved and retired with `apply`, under random faults: `fleets.py SEED SECONDS`.

It records what buttons send and gateways are handed. No stop may skip a running member and report success, also when
its button has slept through a change. No gateway or button is restarted, until a backup is restored at the end.
What `actors` and `tap` show must agree with that record.
"""

import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from datetime import datetime
from typing import Any

sys.path.insert(0, "testing/bugs/turns")
from rig import (
    CONTROL,
    MOTORS,
    T0,
    TRIP,
    Button,
    Checks,
    Cluster,
    Gateway,
    main,
    need,
    nft,
    now,
    say,
    sleep,
    udp_ports,
    wait_for,
)

SETS, NEVER = ("quay", "yard"), float("inf")
TAPPED = 0, 2  # They never retire.
SEEDS = "tidegate://" + ",".join(f"127.0.1.{n}:7400" for n in range(1, 7))
LANE = """[[synchronizer]]
name = "lane"
scope = ["rig"]
interlock = [{ message = "enter", after = "enter", until = "exit", at_most = 1, shared = true, kept_by = ["rig/0"] }]
"""


@dataclass(frozen=True)
class Fleet:
    """Each machine has a node, and a set unless it is retired."""

    machines: tuple[tuple[int, str | None], ...] = ((0, "quay"), (1, "quay"), (3, "yard"), (3, "yard"))
    nodes: int = 6
    window_ms: int = 0

    def entries(self) -> str:
        node = '[[node]]\nname = "n{}"\naddress = "127.0.1.{}:7400"\nzone = "c"\n'
        text = "".join(node.format(n, n + 1) for n in range(6, self.nodes))
        for n, (home, its_set) in enumerate(self.machines):
            text += f'[[actors]]\ntype = "rig"\ncount = 1\nequipment = true\nnode = "n{home}"\n'
            text += f'sets = ["{its_set}"]\n' if its_set else f'retired = ["rig/{n}"]\n'
        return text + MOTORS

    def rules(self) -> str:
        window = f'requires = [{{ message = "slow", after = "beat", within = "{self.window_ms}ms" }}]\n'
        return TRIP + LANE + window * bool(self.window_ms)

    def members(self, *sets: str) -> set[int]:
        return {n for n, (_, its_set) in enumerate(self.machines) if its_set in sets}

    def changed(self, rng: random.Random) -> "Fleet":
        machines, how = list(self.machines), rng.choice("buy buy move move retire zone rule".split())
        # Each set keeps a member.
        n = rng.choice([*self.members(*SETS) - {0, 2}] or [None])
        if how == "rule":
            return replace(self, window_ms=rng.choice([0, 100, 200]))
        if how == "zone":
            return replace(self, nodes=9, machines=(*machines, (rng.randrange(6, 9), rng.choice(SETS))))
        if how == "buy" or n is None:
            machines.append((rng.randrange(self.nodes), rng.choice(SETS)))
        else:
            machines[n] = machines[n][0], SETS[machines[n][1] == "quay"] if how == "move" else None
        return replace(self, machines=tuple(machines))


@dataclass
class Change:
    """`settled` is when the command that was run again ended. Before that, any of its steps may hold."""

    fleet: Fleet
    began: float
    settled: float = NEVER


@dataclass
class Sent:
    button: Button
    line: int
    to: Any
    at: float = field(default_factory=now)

    def reports(self) -> list[dict[str, Any]]:
        return self.button.out.get(self.line, [])

    def succeeded(self) -> float:
        is_whole = self.reports() and all(it.get("outcome") == "delivered" for it in self.reports())
        return self.reports()[-1]["at"] if is_whole else NEVER


class Port(Checks):
    def __init__(self, seed: int, seconds: float) -> None:
        super().__init__()
        self.c = Cluster(Fleet().entries(), Fleet().rules(), zones="aaabbb")
        self.seed, self.end, self.changes = seed, now() + seconds, [Change(Fleet(), 0, 0)]
        self.backups: list[float] = []
        self.gateways: dict[int, Gateway] = {}
        self.sent: dict[str, list[Sent]] = defaultdict(list)
        self.pressing = threading.RLock()
        self.listed: list[tuple[float, float, dict[str, Any]]] = []
        self.connect()
        self.attach()
        for n in TAPPED:
            with open(f"{self.c.dir}/tap-{n}", "w") as file:
                self.c.spawn(["tap", f"motor/{n}", "--json"], stdout=file, stderr=subprocess.DEVNULL)
        wait_for("tap", lambda: all(self.c.read(f"tap-{n}") for n in TAPPED))

    def connect(self) -> None:
        self.driver, self.resumer, self.stopper, self.sleeper, self.crosser = map(Button, [self.c] * 5)

    def post(self, button: Button, to: int | str, kind: str, *args: Any, **terms: Any) -> None:
        at, (name, how) = now(), (to, "broadcast") if to in SETS else (f"rig/{to}", "to")
        self.sent[kind].append(Sent(button, button.post(name, kind, *args, how=how, **terms), to, at))

    def attach(self) -> None:
        """A new machine's gateway tries until its endpoint is there, and its purchase can no longer be withdrawn."""
        for n in self.changes[-1].fleet.members(*SETS):
            bought = next(it.settled for it in self.changes if n < len(it.fleet.machines))
            events = self.gateways[n].events if n in self.gateways else [(0, "ended")]
            if any(word == "ended" and (at < bought or len(events) == 1) for at, word in events):
                self.gateways[n] = Gateway(self.c, f"motor/{n}", "-c", SEEDS, wait=False)

    def drive(self, _: random.Random) -> None:
        for n in range(len(self.changes[-1].fleet.machines)):
            self.post(self.driver, n, "plain", {"then": f"count n; drive 500|{now()}"}, "control", 300)
        sleep(0.08)

    def resume(self, *targets: int | str) -> None:
        with self.pressing:
            for to in targets:
                self.post(self.resumer, to, "resume", within=300)

    def press(self, rng: random.Random) -> None:
        with self.pressing:
            self.post(self.stopper, rng.choice(SETS), "stop", within=rng.choice([20, 200, 200]))
        sleep(rng.uniform(0.2, 0.8))
        self.resume(*rng.choice([SETS, SETS, range(len(self.changes[-1].fleet.machines)), []]))
        sleep(rng.uniform(0, 0.5))
        self.attach()

    def oversleep(self, rng: random.Random) -> None:
        """A button hears nothing of a whole change, and stops both sets once their new members run."""
        ports, known = ",".join(map(str, udp_ports(self.sleeper.proc.pid))), len(self.changes)
        self.sleeper.proc.send_signal(signal.SIGSTOP)
        nft(
            f"table ip sleep {{ chain in {{ type filter hook input priority 0; udp dport {{{ports}}} drop; }}; }}\n"
        )
        while now() < self.end and all(it.settled == NEVER for it in self.changes[known:]):
            sleep(0.02)
        with self.pressing:
            self.resume(*SETS)
            sleep(0.3)
            for to in SETS:
                self.post(self.sleeper, to, "stop", within=rng.choice([200, 2000]))
            nft("delete table ip sleep\n")
            self.sleeper.proc.send_signal(signal.SIGCONT)
            self.sleeper.sync()
            sleep(0.4)

    def cross(self, rng: random.Random) -> None:
        """The first machine of either set holds the lane, so no other may enter."""
        holder = rng.choice([0, 2])
        other = rng.choice([*self.changes[-1].fleet.members(*SETS) - {holder}])

        def is_delivered(n: int, kind: str) -> bool:
            return self.crosser.send(f"rig/{n}", kind, None, "control", 300)[-1].get("outcome") == "delivered"

        if is_delivered(holder, "enter"):
            self.require(not is_delivered(other, "enter"), "at_most", holder, other)
        while not is_delivered(holder, "exit") and now() < self.end + 60:
            sleep(0.1)

    def fail(self, rng: random.Random) -> None:
        c, everyone = self.c, [*self.c.nodes]
        n, kind = (
            rng.choice(everyone),
            rng.choice("kill kill pause isolate split two zone all wipe old".split()),
        )
        zone = [it for it in everyone if it // 3 == n // 3]
        nodes = {"two": zone[:2], "zone": zone, "split": zone, "all": everyone}.get(kind, [n])
        sleep(rng.uniform(0, 3))
        if kind in ("wipe", "old"):
            c.healthy()
        say(kind, nodes)
        self.require(all(map(c.is_alive, everyone)), "node_died")
        if kind == "pause":
            c.pause(n)
        elif kind in ("isolate", "split"):
            c.cut_nodes(nodes, {*range(9)} - {*nodes})
        else:
            c.kill(*nodes)
            data, old = f"data/n{n}", f"old/n{n}"
            c.copy(*{"wipe": (None, data), "old": (old, data)}.get(kind, (data, old)))
        sleep(rng.choice([0.05, 0.3, 1, 4]))
        c.heal()
        c.unpause(n)
        self.start(*(it for it in nodes if not c.is_alive(it)))
        if kind in ("wipe", "old"):
            c.healthy()

    def start(self, *nodes: int) -> None:
        for n in nodes:
            self.c.start(n, args=["-c", SEEDS, "--data", f"data/n{n}"] * (n >= 6))

    def change(self, rng: random.Random) -> None:
        """The command may be killed, or its change withdrawn. It must succeed when it is run again."""
        c, fleet = self.c, self.changes[-1].fleet
        for _ in range(rng.choice([1, 2, 4])):
            fleet = fleet.changed(rng)
        head = c.read("cluster.toml").split("[[actors]]")[0].replace("rules.toml", "new-rules.toml")
        c.write("new.toml", head + fleet.entries())
        c.write("new-rules.toml", fleet.rules())
        say(fleet)
        self.changes.append(change := Change(fleet, now()))
        first = c.spawn(["apply", "new.toml"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        sleep(rng.uniform(0, rng.choice([0.5, 4])))
        first.kill()
        if rng.random() < 0.3:
            say(c.run("apply", "--withdraw", "--timeout", "10").stdout.partition("\n")[0])
        if self.settle():
            change.settled = now()
        sleep(rng.uniform(1, 3))

    def settle(self) -> bool:
        c, fleet = self.c, self.changes[-1].fleet
        for _ in range(12):
            if fleet.nodes > len(c.nodes) and '"n8"' in c.run("layout").stdout:
                self.start(6, 7, 8)
            if (done := c.run("apply", "new.toml", "--timeout", "6")).returncode == 0:
                return True
            say(" ".join(done.stderr.split()))
            sleep(1)
        self.require(False, "layout_unchanged", done.stdout, c.run("status").stdout[:3000])
        self.end = 0
        return False

    def back_up(self, rng: random.Random) -> None:
        began = now()
        if self.c.run("backup", f"backup-{began}").returncode == 0:
            self.backups.append(began)
        sleep(rng.uniform(0, 8))

    def list_actors(self, rng: random.Random) -> None:
        began, text = now(), self.c.run("actors", "--json").stdout
        self.listed += [(began, now(), it) for it in json.loads(text or "{}").get("actors", [])]
        sleep(rng.uniform(0, 0.3))

    def run(self) -> None:
        def repeat(job: Callable[[random.Random], None]) -> None:
            rng = random.Random(f"{self.seed} {job.__name__}")
            while now() < self.end:
                job(rng)

        jobs = [self.drive, self.press, self.oversleep, self.cross, self.change, self.back_up]
        jobs += [self.list_actors] + [self.fail] * (not CONTROL)
        with ThreadPoolExecutor(len(jobs)) as pool:
            list(pool.map(repeat, jobs))
        self.c.healthy()
        self.attach()
        sleep(4)

    def drive_all(self) -> None:
        for _ in range(15):
            self.drive(random.Random())
        self.driver.sync()

    def check_calm(self) -> None:
        fleet, calm = self.changes[-1].fleet, now()
        for button in self.stopper, self.sleeper:
            for to in SETS:
                reached = {int(it[4:]) for it in button.reached(to, "stop")}
                self.require(reached == fleet.members(to), "stop_in_calm", to, reached)
        sleep(0.5)
        self.resume(*SETS)
        self.drive_all()
        for n in fleet.members(*SETS):
            self.require(
                "drive" in self.gateways[n].since(calm), "drives_in_calm", n, self.gateways[n].raw[-2:]
            )
        said = self.crosser.send(f"rig/{max(fleet.members(*SETS))}", "enter", None, "control", 3000)
        self.require(said[-1].get("outcome") == "delivered", "lane_stuck", said)

    def check_counts(self, kept_until: float) -> None:
        for n in self.changes[-1].fleet.members(*SETS):
            sent = [it for it in self.sent["plain"] if it.to == n]
            least = sum(it.succeeded() < kept_until for it in sent)
            most = sum(it.reports()[-1].get("outcome") in ("delivered", "unconfirmed") for it in sent)
            count = self.driver.where(f"rig/{n}")["counts"].get("n", 0)
            self.require(least <= count <= most, "false_outcome", n, least, count, most)

    def check_restore(self) -> None:
        """Any backup, maybe from the middle of a change, starts with all stopped and takes the newest files."""
        c, began = self.c, random.Random(self.seed).choice(self.backups)
        say(f"restoring the backup of {began - T0:.3f}")
        for process in c.procs:
            process.kill()
            process.wait()
        done = c.run("restore", f"backup-{began}")
        need(done.returncode == 0, done.stderr)
        for n in (n for n in c.nodes if f"n{n} is restored" not in done.stdout):
            c.copy(None, f"data/n{n}")  # A node that was added after the backup starts empty.
        c.nodes.clear()
        self.start(*range(6))
        if not self.settle():
            return
        self.connect()
        self.gateways = {
            n: Gateway(c, f"motor/{n}", "-c", SEEDS) for n in self.changes[-1].fleet.members(*SETS)
        }
        self.check_counts(began)
        self.drive_all()
        for n, gateway in self.gateways.items():
            self.require("drive" not in gateway.since(0), "restored_machine_moves", n)
        for holder in 0, 2:
            self.crosser.must(f"rig/{holder}", "exit", None, "control", 3000)
        self.check_calm()

    def check_move(self, n: int, ordered: float, moved: float) -> None:
        resumes = (it for it in self.sent["resume"] if it.at < moved and it.to in (n, *SETS))
        resumed = max((it.at for it in resumes), default=0)
        facts = n, f"resumed {resumed - T0:.3f}, ordered {ordered - T0:.3f}, moved {moved - T0:.3f}"
        for at, change in enumerate(self.changes):
            if change.settled > ordered or n >= len(change.fleet.machines):
                continue
            its_set = change.fleet.machines[n][1]
            self.require(its_set, "retired_moves", *facts)
            if not its_set or at and n in self.changes[at - 1].fleet.members(its_set):
                continue
            self.require(resumed >= change.began, "joiner_moves", *facts)
            left = next((it.began for it in self.changes[at:] if n not in it.fleet.members(its_set)), NEVER)
            # A resume can wait in its pipe for a core.
            stops = (it for it in self.sent["stop"] if it.to == its_set and it.at > resumed + 0.1)
            passed = [(it.at - T0, it.reports()) for it in stops if it.succeeded() < min(ordered, left)]
            self.require(not passed, "stop_skips_member", *facts, passed)

    def check_lists(self, n: int, moves: list[tuple[float, float]]) -> None:
        resumes = [it.at for it in self.sent["resume"] if it.to in (n, *SETS)]
        stops = [
            (it.at, report["at"])
            for it in self.sent["stop"]
            for report in it.reports()
            if (report.get("to"), report.get("outcome")) == (f"rig/{n}", "delivered")
        ]
        for began, ended, said in self.listed:
            if said["actor"] != f"rig/{n}" or not said["is_current"]:
                continue
            facts, resumed = (
                (began - T0, ended - T0, said),
                max((at for at in resumes if at < ended), default=0),
            )
            if any(resumed + 0.1 < sent and told < began for sent, told in stops):
                self.require(said["is_stopped"], "stopped_is_unlisted", *facts)
            moved = next((moved for ordered, moved in moves if ordered > ended), NEVER)
            # A resume has 0.3 s.
            if moved < self.end and not any(began - 0.4 < at < moved for at in resumes):
                self.require(not said["is_stopped"], "listed_as_stopped_moves", moved - T0, *facts)

    def check_tap(self, n: int, moves: list[tuple[float, float]]) -> None:
        """A gap excuses a missing command, unless the tap had shown one that was ordered a second later."""
        handed, shown, reached, excused = dict(moves), set(), 0.0, []
        for event in map(json.loads, self.c.read(f"tap-{n}").split("\n")[:-1]):
            if event["event"] == "gap":
                age = time.time() - datetime.fromisoformat(event["time"]).timestamp()
                excused.append((reached - 1, now() - age))
            elif event.get("kind") == "drive":
                ordered, outcome = float(event["message"]["then"]), event["outcome"]
                is_true = outcome == "unconfirmed" or (outcome == "delivered") == (ordered in handed)
                self.require(is_true, "tap_is_false", event)
                shown.add(ordered)
                reached = max(reached, ordered)
        for ordered in handed:
            is_told = ordered in shown or any(since < ordered < until for since, until in excused)
            self.require(is_told, "tap_skips", n, ordered - T0)
        self.require("ended" not in self.gateways[n].since(0), "tap_displaces", n)

    def check(self) -> bool:
        self.check_calm()
        sleep(1)  # The taps catch up.
        for n, gateway in self.gateways.items():
            moves = [
                (float(it["message"]["then"]), at) for at, it in gateway.raw if it.get("kind") == "drive"
            ]
            self.require(moves == sorted(dict(moves).items()), "once_in_order", n)
            for ordered, moved in moves:
                self.check_move(n, ordered, moved)
            self.check_lists(n, moves)
            if n in TAPPED:
                self.check_tap(n, moves)
        self.check_counts(NEVER)
        self.check_restore()
        return self.conclude(f"{len(self.changes) - 1} changes")


def test() -> bool:
    port = Port(int(sys.argv[1]), float(sys.argv[2]))
    port.run()
    return port.check()


main(test)
