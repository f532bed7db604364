#!/usr/bin/env python3
"""Unparks machines while `apply` moves or retires them, beside alarms from a zone that misses it, and sends overdue stops."""

import argparse
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
import moves
import verdicts
from faults import dropping
from moves import ANCHORS, FOREVER, MACHINES, SETS, first_resume, ports_of
from rig import now, say, sleep, wait_for
from world import Fields

WEST, EAST = [0, 1, 2, 3], [4, 5, 6]
# The message that arms each alarm of the east's crane. No alarm stops the yard, so its joiners do not wait for the east.
ALARMS = {("quay", "stop"): "nudge", ("quay", "resume"): "drive", ("yard", "resume"): "haul"}
ALARM_HOLDERS = {"stop": "alarm", "resume": "default"}
DEMANDS = '[[synchronizer]]\nname = "alarms"\nscope = ["crane"]\n' + "".join(
    f'[[synchronizer.demand]]\nname = "{after}"\nafter = "{after}"\nexpect = "cross"\nwithin = "100ms"\n'
    f'otherwise = {{ send = "{kind}", to = ["{name}"], deadline = "200ms", '
    f'with = {{ kind = "{kind}", by = "{ALARM_HOLDERS[kind]}" }} }}\n'
    for (name, kind), after in ALARMS.items()
)


class Port(moves.Port):
    def __init__(self, seed: int) -> None:
        zones = ["west"] * len(WEST) + ["east"] * len(EAST)
        super().__init__(seed, zones, len(zones if seed % 2 else WEST), "field", DEMANDS)
        self.record |= dict(races=[], overdue=[])
        # Whoever has this file reaches only the east.
        inside = self.cluster.read("first.toml")
        for n in WEST:
            inside = inside.replace(f"{self.cluster.ip(n)}:7400", f"{self.cluster.ip(n)}:7401")
        self.cluster.write("inside.toml", inside)
        self.presser = self.old_button("overdue")

    def entries(self) -> str:
        return '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nnode = "n4"\n' + super().entries()

    def free(self, machine: str) -> None:
        """A joiner that is under an alarm's stop of the quay gets it as a stop of the yard too."""
        super().free(machine)
        if machine not in ANCHORS:
            self.insist("alarm", machine)

    def addresses(self, nodes: list[int]) -> str:
        return "{" + ",".join(map(self.cluster.ip, nodes)) + "}"

    def cut_command(self, command: subprocess.Popen[str], nodes: list[int]) -> list[str]:
        ports, these = ports_of(command), self.addresses(nodes)
        both_ways = [f"udp dport {ports} ip saddr {these}", f"udp sport {ports} ip daddr {these}"]
        return both_ways * (ports != "{}")

    def cut_east(self, command: subprocess.Popen[str], undo: ExitStack) -> None:
        west, east = self.addresses(WEST), self.addresses(EAST)
        links = f"ip saddr {west} ip daddr {east}", f"ip saddr {east} ip daddr {west}"
        undo.enter_context(dropping("east", *links, *self.cut_command(command, EAST)))

    def arm(self, name: str, kind: str) -> Fields:
        """Records the alarm as a broadcast that may take effect at any time from now."""
        alarm: Fields = dict(by=ALARM_HOLDERS[kind], to=name, kind=kind, sent=now(), done=FOREVER)
        alarm |= dict(outcomes={}, succeeded=False)
        self.record["sends"].append(alarm)
        after = ALARMS[name, kind]
        said = self.operator.send("crane/0", after, dict(kind=after), "control", 1000)
        alarm["is_armed"] = [it.get("outcome") for it in said] == ["delivered"]
        return alarm

    def await_stop(self, alarm: Fields) -> None:
        """An alarm has no outcome. So it counts as a success once `stops` lists every member, or else after 20 s."""
        members, end = {it for it in self.machines if alarm["to"] in self.sets[it]}, now() + 20
        while now() < end and not members <= {*alarm["outcomes"]}:
            said = self.cluster.run("stops").stdout.splitlines()
            listed = (word for line in said if "alarm" in line for word in line.split() if word in MACHINES)
            alarm["outcomes"] = dict.fromkeys(listed, "delivered")
            end = end if alarm["is_armed"] else min(end, now() + 2)
        alarm.update(done=now(), succeeded=alarm["is_armed"])

    def disturb(self, command: subprocess.Popen[str], undo: ExitStack) -> str:
        rng = self.rng
        how = rng.choice(["calm", "killed", "paused", "node", "cut", "cut", "pinned", "pinned", "early"])
        if how == "early":
            # It goes on while the order to unpark is on its way.
            command.send_signal(signal.SIGSTOP)
            threading.Timer(rng.uniform(0, 0.3), command.send_signal, [signal.SIGCONT]).start()
            return how
        if how == "pinned":
            # It can pin in the east but gets no votes, and then gets the west's alone.
            command.send_signal(signal.SIGSTOP)
            with dropping("west", *self.cut_command(command, WEST)):
                command.send_signal(signal.SIGCONT)
                sleep(0.6)
                self.cut_east(command, undo)
            sleep(rng.choice([0, 1, 2]))
            return how
        if how == "node":
            (fault := threading.Thread(target=self.fail_node)).start()
            undo.callback(fault.join)
        sleep(rng.choice([0, 0.05, 0.1, 0.15, 0.3]) * rng.random())
        if how == "killed":
            command.kill()
        if how == "paused":
            command.send_signal(signal.SIGSTOP)
            undo.callback(command.send_signal, signal.SIGCONT)
        if how == "cut":
            self.cut_east(command, undo)
        return how

    def race(self) -> None:
        cluster, rng = self.cluster, self.rng
        movable = [it for it in self.machines if it not in ANCHORS]
        machine = rng.choice(movable + [it for it in movable if self.homes[it] in EAST] * 3)
        old, retirements = self.sets[machine], self.retirements
        self.park(machine)
        self.free(machine)
        if is_retirement := len(movable) > 2 and rng.random() < 0.2:
            self.retirements += f'[[retired]]\nactors = ["{machine}"]\n'
        else:
            self.sets[machine] = rng.choice([it for it in (SETS[:1], SETS[1:], SETS) if it != old])
        cluster.run("layout")
        cluster.write("next.toml", self.head + self.entries())
        race: Fields = dict(machine=machine, is_retirement=is_retirement, since=now())
        words = ["apply", "-c", "next.toml", "--timeout", "12"]
        # The command writes this file after its last check, and then pins.
        seen = Path(cluster.dir, ".tidegate-seen")
        written = seen.stat().st_mtime_ns
        command = cluster.spawn(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        while command.poll() is None and seen.stat().st_mtime_ns == written:
            sleep(0.001)
        with ExitStack() as undo:
            race["how"] = self.disturb(command, undo)
            stay = dict(sets=[], since=race["since"], began=now(), ended=FOREVER, parked=FOREVER)
            self.stays[machine].append(stay)
            file = "inside.toml" if self.homes[machine] in EAST else "first.toml"
            race["was_early"] = cluster.run("unpark", machine, "-c", file, "--timeout", "5").returncode == 0
            # A leaver must drop this resume. The stop must reach a joiner.
            resume = self.arm(rng.choice(old), "resume") if rng.random() < 0.6 else None
            if not resume:
                self.send(self.operator, "default", machine, "resume")
                sleep(0.3)
            stop = self.arm("quay", "stop") if rng.random() < 0.5 else None
            sleep(0.3)
        race.update(said=command.stdout.read(), code=command.wait())
        cluster.healthy()

        def is_in_force() -> bool:
            return wait_for("layout", lambda: cluster.run("layout").stdout) == cluster.read("next.toml")

        def unpark() -> bool:
            race["is_unparked"] = race["was_early"] or cluster.run("unpark", machine).returncode == 0
            return race["is_unparked"] or is_retirement and is_in_force()

        wait_for("end of the pin", unpark, 40)
        sleep(1)
        race["is_in_force"] = is_in_force()
        if race["is_in_force"]:
            cluster.write("cluster.toml", cluster.read("next.toml"))
        else:
            self.sets[machine], self.retirements = old, retirements
        if is_retirement and race["is_in_force"]:
            self.stays[machine].pop()
        else:
            stay["sets"] = self.sets[machine]
            self.machines = [*self.machines, machine]
        self.record["races"].append(race)
        say(old, "to", self.sets[machine], race | dict(said=race["said"][-200:]))
        if stop:
            self.await_stop(stop)
            for member in stop["outcomes"] or self.machines:
                self.insist("default", member)
            self.insist("default", "quay")
            sleep(0.5)
            for target in ["quay", *(it for it in self.machines if "quay" not in self.sets[it])]:
                self.insist("alarm", target)
        if resume:
            resume["done"] = now()

    def press_late(self) -> None:
        """A button that has woken after its stop's deadline."""
        to, late_ms = self.rng.choice([*SETS, *self.machines]), self.rng.choice([21, 60, 400, 3000, 8000])
        stop: Fields = dict(to=to, sent=now(), age=late_ms / 1000)
        stop["machines"] = [it for it in self.machines if to in (it, *self.sets[it])]
        how, message = "broadcast" if to in SETS else "to", dict(kind="stop", by="overdue")
        said = self.presser.send(to, "stop", message, "safety", 20, how, backdate_ms=late_ms)
        sleep(1)
        self.record["overdue"].append(stop | dict(done=now(), said=said))
        for target in [to, *stop["machines"]]:
            self.insist("overdue", target)

    def change(self) -> None:
        for step in self.race, self.press_late:
            step()
            self.cluster.healthy()
            self.drive_all()


def one_round(args: argparse.Namespace) -> Fields:
    return moves.run(Port(args.seed), args.seconds)


def check_overdue(record: Fields, stop: Fields, machine: str) -> Iterator[tuple[Any, ...]]:
    trips = (it for it in record["signals"][machine] if it["what"] == "trip")
    own = [
        it["at"] for it in trips if stop["sent"] < it["at"] and (it["more"]["age"] or FOREVER) >= stop["age"]
    ]
    # A gateway's first "go safe" stands for older stops. Their senders must still be told the truth.
    is_owed = stop["sent"] - stop["age"] > record["signals"][machine][0]["at"]
    if is_owed or not any(machine in it.get("not_braked", []) for it in stop["said"]):
        yield "overdue_stop_never_brakes", own and own[0] < stop["done"], machine, stop
    if own:
        resumed = first_resume(record, "overdue", [machine, *SETS], stop["sent"])
        wrong = [it for it in moves.moves(record, machine) if own[0] < it < resumed]
        yield "moves_after_overdue_stop", not wrong, machine, stop, wrong[:1]


def checks(record: Fields) -> Iterator[tuple[Any, ...]]:
    yield from moves.checks(record)
    for race in record["races"]:
        is_denied = "nothing was changed" in race["said"]
        yield "false_apply", race["code"] != 0 if not race["is_in_force"] else not is_denied, race
        if race["is_unparked"]:
            yield "running_machine_retires", not (race["is_retirement"] and race["is_in_force"]), race
    for stop in record["overdue"]:
        yield "overdue_stop_delivered", all(it.get("outcome") != "delivered" for it in stop["said"]), stop
        for machine in stop["machines"]:
            yield from check_overdue(record, stop, machine)


def change_races(**fields: Any) -> Any:
    return lambda record: [it.update(fields) for it in record["races"]]


def forget_trips(record: Fields) -> None:
    record["signals"] = {
        to: [it for it in all if it["what"] != "trip"] for to, all in record["signals"].items()
    }


CHANGES = moves.CHANGES | dict(
    false_apply=change_races(code=0, is_in_force=False),
    running_machine_retires=change_races(is_unparked=True, is_retirement=True, is_in_force=True),
    overdue_stop_never_brakes=forget_trips,
    moves_after_overdue_stop=moves.forget_resumes,
    overdue_stop_delivered=lambda record: record["overdue"][0]["said"].append(dict(outcome="delivered")),
)

if __name__ == "__main__":
    verdicts.main(__doc__, one_round, checks, CHANGES)
