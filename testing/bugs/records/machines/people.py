"""What drivers, buttons and the operator do. Each function takes one step, and says how long to wait."""

import json
from random import Random

from rig import now
from world import CARRIERS, CRANES, HOLDERS, HOMES, NODES, Fields, World, endpoints

SAFETY_KINDS = {"stop", "halt", "resume", "kick"}
STOPS = {"stop", "halt", "bar"}


def commands(rng: Random, machine: str, kind: str, count: int) -> list[Fields]:
    """Only a stop's safety commands brake. Every other command is taken for a move."""
    steps = []
    for _ in range(count):
        to = rng.choice(
            endpoints(rng.choice(CRANES) if machine in CRANES and rng.random() < 0.2 else machine)
        )
        priority = rng.choice(["safety", "control", "control", "normal"])
        release = rng.choice([0, 0, 0, 50, 300, 1200])
        is_safety = not release and (priority == "safety" or kind in SAFETY_KINDS)
        terms = dict(priority=priority, release_ms=release, within_ms=rng.choice([100, 1000, 5000]))
        steps.append(dict(terms, to=to, brakes=is_safety and kind in STOPS))
    return steps


def drive(world: World, rng: Random) -> float:
    """Some machines get far more than others, and the load comes in bursts."""
    machine = rng.choices([*HOMES], [4, 1, 2, 1, 3, 1])[0]
    kinds = ["drive"] * (2 if world.profile == "stops" else 12) + ["nudge", "nudge", "haul", "kick"]
    kind = rng.choice(kinds + ["kick"] * 5 * (world.profile == "restarts"))
    steps = commands(rng, machine, kind, rng.choice([1, 1, 2]))
    spend = rng.randrange(40) if kind == "haul" else 0
    world.post(machine, kind, by=rng.choice(HOLDERS), commands=steps, spend_ms=spend)
    return rng.expovariate(rng.choice([20, 200]))


def cross(world: World, rng: Random) -> float:
    world.post(rng.choice(CARRIERS), "cross", zone=rng.choice([*NODES]))
    return rng.uniform(0.1, 0.8)


def stop_one(world: World, rng: Random) -> float:
    """A stop of any sort, whose handler sends anything or nothing. Some plan their own resume."""
    machine, kind = rng.choice([*HOMES]), rng.choice(["stop", "halt", "bar"])
    steps = commands(rng, machine, kind, rng.choice([0, 0, 1, 2]))
    timer = rng.choice([0, 0, 300, 3000]) if kind == "stop" and machine in CARRIERS else 0
    priority = "control" if kind == "bar" else "safety"
    world.send("local", machine, kind, priority, commands=steps, resume_after_ms=timer)
    return rng.expovariate(6 if world.profile == "stops" else 1)


def resume_one(world: World, rng: Random) -> float:
    machine = rng.choice([*HOMES])
    if not world.is_checking_yard:
        world.send("local", machine, "resume", commands=commands(rng, machine, "resume", rng.randrange(2)))
    return rng.expovariate(4)


def operate(world: World, rng: Random) -> float:
    """Ends default stops, and leaves timers behind that would end later ones."""
    if not world.is_checking_yard:
        world.resume_everywhere("default")
        if world.profile == "restarts":
            world.send("default", rng.choice(CARRIERS), "kick", resume_after_ms=rng.choice([2000, 4000]))
    return rng.uniform(0.3, 2)


def list_stops(world: World, rng: Random) -> float:
    since, done = now(), world.cluster.run("stops", "--json")
    if done.returncode == 0:
        world.record["lists"].append(dict(since=since, until=now(), stops=json.loads(done.stdout)["stops"]))
    return rng.uniform(0.3, 1.5)


class Holder:
    """One of a zone's buttons, which is pressed and released by itself."""

    def __init__(self, name: str) -> None:
        self.name, self.is_pressed = name, False

    def __call__(self, world: World, rng: Random) -> float:
        if self.is_pressed and rng.random() < 0.85:
            self.is_pressed = False
            world.resume_everywhere(self.name)
            return rng.expovariate(1 / 9)
        self.is_pressed = True
        world.send(self.name, self.name.split("-")[0], "stop")
        return rng.choice([0.02, 0.3, 0.3, 1, 2, 5])


class TerminalButton:
    """One holder that stops both zones, and resumes one long before the other."""

    def __init__(self) -> None:
        self.stopped: list[str] = []

    def __call__(self, world: World, rng: Random) -> float:
        if not self.stopped:
            self.stopped = rng.sample([*NODES], len(NODES))
            for zone in self.stopped:
                world.send("terminal", zone, "stop")
            return rng.uniform(0, 1.5)
        world.send("terminal", self.stopped.pop(), "resume")
        if self.stopped:
            return rng.uniform(1, 4)
        world.resume_everywhere("terminal")
        return rng.expovariate(1 / 6)
