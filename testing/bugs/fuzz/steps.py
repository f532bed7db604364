#!/usr/bin/env python3
"""A port's changes, with a fault aimed at one step of each: `steps.py STEP FAULT VICTIM [SECONDS]`.

STEP is build, fence or activate. FAULT is kill, pause, cut or none. VICTIM is a node's number, or `apply`.
Node 0 proposes the steps. The fault begins once a node logs the version of STEP, in each change that has that step.
"""

import re
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

sys.path.insert(0, "testing/bugs/turns")
from rig import MOTORS, TRIP, Button, Checks, Cluster, Gateway, main, now, rigs, say, sleep, wait_for

STEP, FAULT, VICTIM, SECONDS = [*sys.argv, "2"][1:5]
SEEDS = "tidegate://" + ",".join(f"127.0.1.{n}:7400" for n in range(1, 7))
LATER_STEPS = {"buy": ["fence"], "zone": ["fence"], "move": ["fence", "activate"], "retire": ["activate"]}
RETIREE, MOVER, YARD = 6, 7, (2, 3)
WINDOW = 'requires = [{ message = "drive", after = "beat", within = "5s" }]\n'


def machines(count: int, place: str, its_set: str) -> str:
    return rigs(count, f'{place}\nsets = ["{its_set}"]')


def lane(scope: str) -> str:
    rule = '{ message = "enter", after = "enter", until = "exit", at_most = 1, shared = true }'
    return f'[[synchronizer]]\nname = "{scope}-lane"\nscope = ["{scope}"]\ninterlock = [{rule}]\n'


def is_delivered(reports: list[dict[str, Any]]) -> bool:
    return bool(reports) and all(it.get("outcome") == "delivered" for it in reports)


class Port(Checks):
    def __init__(self) -> None:
        super().__init__()
        homes = [(n, it) for it in ("quay", "yard", "pier") for n in (0, 3)] + [(1, "quay"), (4, "yard")]
        entries = "".join(machines(1, f'node = "n{n}"', it) for n, it in homes) + MOTORS
        self.c = c = Cluster(entries, TRIP + WINDOW + lane("quay"), zones="aaabbb")
        c.write("new.toml", c.read("cluster.toml").replace("rules.toml", "new-rules.toml"))
        c.write("new-rules.toml", c.read("rules.toml"))
        self.office, self.stopper, self.sleeper, self.loader, self.timer, self.prober = map(Button, [c] * 6)
        self.gateways = [Gateway(c, f"motor/{n}", "-c", SEEDS) for n in range(8)]
        self.begun: set[str] = set()
        self.ended: set[str] = set()
        self.seen: Counter[str] = Counter()
        self.is_over = self.must_wake = False

    def drive(self, numbers: list[int], tag: str) -> None:
        for n in numbers:
            self.office.post(f"rig/{n}", "plain", {"then": f"drive 500|{tag}"}, "control", 300)
        self.office.sync()

    def stop(self) -> None:
        """Every machine that is being bought is resumed as early as it can be, and must still obey the quay's stop."""
        quay = [0, 1, RETIREE, *[MOVER] * ("move" in self.ended), *range(8, len(self.gateways))]
        button, name = (self.sleeper, "stale stop") if self.must_wake else (self.stopper, "stop")
        for n in quay:
            self.office.post(f"rig/{n}", "resume", within=300)
        self.office.sync()
        self.drive(quay, "retired" if "retire" in self.ended else "resumed")
        sleep(0.1)
        line = button.post("quay", "stop", how="broadcast", within=2000 if button is self.sleeper else 200)
        button.proc.send_signal(signal.SIGCONT)
        button.sync()
        self.must_wake &= button is not self.sleeper
        failures = [it for it in button.out[line] if not is_delivered([it])]
        self.require(not failures, name + " fails", len(failures), failures[:2])
        if not failures:
            self.drive(quay, "stopped")
        sleep(0.1)

    def load(self) -> None:
        for n in YARD * 10:
            self.loader.post(f"rig/{n}", "plain", {"then": "count n; drive 500"}, "control", 300)
        self.timer.post("pier", "stop", how="broadcast", within=20)
        sleep(0.04)

    def probe(self) -> None:
        def takes(n: int, kind: str) -> bool:
            return is_delivered(self.prober.send(f"rig/{n}", kind, None, "control", 100))

        def both_enter(*pair: int) -> bool:
            both = all(takes(n, "enter") for n in pair)
            for n in pair:
                self.prober.until_delivered(f"rig/{n}", "exit", None, "control", 300)
            return both

        ended, newest = {*self.ended}, 117 if "zone" in self.ended else 107 if "buy" in self.ended else 1
        self.require(not both_enter(0, newest) and not takes(newest, "drive"), "kept rule lapses")
        both = both_enter(*YARD)
        self.seen["entries after removal"] += both and "unlock" in ended
        if "lock" in ended and "unlock" not in self.begun:
            self.require(not both, "new interlock lapses")
        for n in YARD:
            takes(n, "beat")
        sleep(0.15)
        for is_taken in [takes(n, "drive") for n in YARD]:
            self.seen["drives in the old window"] += is_taken
            if "window" in ended:
                self.require(not is_taken, "new window lapses")

    def version(self) -> int:
        logs = "".join(self.c.read(f"n{n}.log") for n in range(6))
        return max(map(int, re.findall(r"layout_agreed\W+version\W+(\d+)", logs)), default=1)

    def strike(self, command: subprocess.Popen[str] | None, version: int) -> None:
        c = self.c
        wait_for("step", lambda: self.version() >= version, 60)
        victim = command if VICTIM == "apply" else c.nodes[int(VICTIM)]
        if FAULT == "cut" and victim is command:
            c.cut_client(type("Client", (), {"proc": command}))
        elif FAULT == "cut":
            c.cut(*(f"ip {end} {c.ip(int(VICTIM))}" for end in ("saddr", "daddr")))
        elif FAULT != "none":
            victim.send_signal({"kill": signal.SIGKILL, "pause": signal.SIGSTOP}[FAULT])
        self.seen["faults in their step" if self.version() == version else "late faults"] += 1
        sleep(float(SECONDS))
        c.heal()
        victim.send_signal(signal.SIGCONT)
        if FAULT == "kill" and victim is not command:
            c.start(int(VICTIM))

    def apply(self, name: str, file: str, old: str, new: str, bought: int = 0) -> None:
        c, began, steps = self.c, now(), ["build", *LATER_STEPS.get(name, [])]
        # New nodes take a version of their own, before the steps.
        first = self.version() + 1 + (name == "zone")
        c.edit(file, old, new) if old else c.write(file, new, "a")
        self.sleeper.proc.send_signal(signal.SIGSTOP)
        self.begun.add(name)
        command, told = c.spawn(["apply", "new.toml"], stdout=subprocess.PIPE), 0
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(self.attach, bought, first)]
            jobs += [pool.submit(self.strike, command, n) for n, it in enumerate(steps, first) if it == STEP]
            for line in command.stdout:
                told += line.startswith(("Building", "Fencing", "Activating"))
                if line.startswith("The new shards need") and name == "zone":
                    for n in range(6, 16):
                        c.start(n, args=["-c", SEEDS, "--data", f"data/n{n}"])
        for job in jobs:
            job.result()
        if command.wait() == -signal.SIGKILL:
            wait_for("end without the command", lambda: "at a step" not in c.run("status").stdout, 30)
            command = c.run("apply", "new.toml")
        else:
            self.require(told == len(steps), "step is not told", name, told)
        self.require(command.returncode == 0 and self.version() == first + len(steps), "change fails", name)
        self.ended.add(name)
        say(name, f"{now() - began:.1f} s")
        self.must_wake = True
        wait_for("stale stop", lambda: not self.must_wake)
        sleep(1.5)

    def attach(self, count: int, version: int) -> None:
        """A gateway whose seed has yet to hear of its endpoint ends at once, having never been attached."""
        wait_for("step", lambda: self.version() >= version, 60)
        numbers = range(len(self.gateways), len(self.gateways) + count)
        while late := [
            n for n in numbers if n >= len(self.gateways) or self.gateways[n].since(0) == ["ended"]
        ]:
            for n in late:
                self.gateways[n : n + 1] = [Gateway(self.c, f"motor/{n}", "-c", SEEDS, wait=False)]
            self.seen["starts of new gateways"] += len(late)
            wait_for("word from a gateway", lambda: all(self.gateways[n].events for n in numbers), 30)

    def change(self) -> None:
        c, mover = self.c, 'node = "n4"\nsets = ["yard"]'
        east = "".join(
            f'[[node]]\nname = "n{n}"\naddress = "{c.ip(n)}:7400"\nzone = "c"\n' for n in range(6, 16)
        )
        carriers = "".join(machines(50, f'zone = "{it}"', "quay") for it in "ab")
        self.apply("buy", "new.toml", "", carriers + MOTORS, 100)
        self.apply("window", "new-rules.toml", "5s", "100ms")
        self.apply("lock", "new-rules.toml", "", lane("yard"))
        self.apply("zone", "new.toml", "", east + machines(10, 'zone = "c"', "quay") + MOTORS, 10)
        self.apply("move", "new.toml", mover, mover.replace("yard", "quay"))
        self.apply("retire", "new.toml", 'node = "n1"', f'node = "n1"\nretired = ["rig/{RETIREE}"]')
        self.apply("unlock", "new-rules.toml", lane("yard"), "")
        key = c.key("contractor", "--any-target", "--priority", "control")
        sends = [("send", f"rig/{n}", "plain", "{}", "--within", "1s", "--key", key) for n in (0, 1, 117)]
        self.require(all(c.run(*it).returncode == 0 for it in sends), "key fails")
        with ThreadPoolExecutor() as pool:
            faults = pool.map(self.strike, [None] * (VICTIM != "apply"), [self.version()])
            sleep(0.2)
            self.require(c.run("key", "revoke", "contractor").returncode == 0, "change fails", "revoke")
        list(faults)
        tries = [c.spawn(it, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for it in sends]
        self.require(all(it.wait() for it in tries), "revoked key works")

    def run(self) -> bool:
        def repeat(job: Callable[[], None]) -> None:
            while not self.is_over:
                job()

        with ThreadPoolExecutor() as pool:
            jobs = pool.map(repeat, [self.stop, self.load, self.probe])
            try:
                self.change()
            finally:
                self.is_over = True
                list(jobs)
        self.c.healthy()
        for n, gateway in enumerate(self.gateways):
            tags = {it["message"]["then"] for _, it in gateway.raw if it.get("kind") == "drive"}
            self.require("stopped" not in tags, "stop skips member", n)
            self.require(("ended" in gateway.since(0)) == (n == RETIREE), "gateway ends", n)
            if n not in range(2, 6):
                self.require(("retired" in tags) == (n != RETIREE), "wrong machines drive", n, tags)
        self.loader.sync()
        for n in YARD:
            said = Counter(
                it[-1].get("outcome") for it in self.loader.out.values() if it[-1].get("to") == f"rig/{n}"
            )
            unreported = self.office.where(f"rig/{n}")["counts"]["n"] - said["delivered"]
            self.require(0 <= unreported <= said["unconfirmed"], "false outcome", n, unreported, said)
            self.seen += said
        self.seen.update(f"20 ms stop met: {is_delivered(it)}" for it in [*self.timer.out.values()][1:])
        say(dict(self.seen))
        return self.conclude(f"{len(self.ended) + 1} changes")


main(lambda: Port().run())
