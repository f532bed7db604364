#!/usr/bin/env python3
"""Carriers cross between two zones, each with a trip of its own, under random faults: `zones.py SEED SECONDS`.

It records what buttons send and gateways are handed, and checks that no machine moves while a zone's stop binds it.
"""

import os
import random
import sys
from collections import Counter

sys.path.insert(0, "testing/bugs/turns")
from rig import *

ZONES, RIGS = ("quay", "yard"), [f"rig/{n}" for n in range(4)]
ENTRIES = "".join(rigs(1, f'node = "n{n}"') for n in (0, 1, 3, 4)) + MOTORS
RULES = ""
for zone, first in zip(ZONES, (RIGS[:2], RIGS[2:])):
    ENTRIES += f'[[set]]\nname = "{zone}"\nmembers = {json.dumps(first)}\nmay_join = ["rig"]\n'
    RULES += f'[[synchronizer]]\nname = "{zone}-brake"\nscope = ["{zone}"]\n'
    RULES += f'trips = [{{ message = "stop", default = {{ zone = "{zone}" }}, resume = "resume" }}]\n'


class Load:
    def __init__(self, seed):
        self.rng, self.c = random.Random(seed), Cluster(ENTRIES, RULES, zones="aaabbb").attend()
        self.keys = [self.c.key(f"g{n}", "--endpoint", f"motor/{n}") for n in range(4)]
        self.gateways = [[Gateway(self.c, f"motor/{n}", key=self.keys[n])] for n in range(4)]
        self.driver, self.resumer = Button(self.c), Button(self.c)
        self.buttons = {zone: Button(self.c) for zone in ZONES}
        self.stops, self.resumes, self.crossings, self.drives = [], [], [], {}
        self.undo, self.busy, self.faults = [], set(), []

    def drive(self, rig):
        tag, life = f"d{len(self.drives)}", self.rng.choice([100, 500, 4000])
        self.drives[tag] = now()
        self.driver.post(rig, "plain", {"then": f"drive {life}|{tag}"}, "control", 300)

    def cross(self, rig):
        new, old = self.rng.sample(ZONES, 2)
        tag = f"j{len(self.crossings)}"
        self.crossings.append(dict(rig=rig, zone=new, at=now(), tag=tag))
        then = f"join {new}; leave {old}|drive 3000|{tag}"
        self.driver.post(rig, "plain", {"then": then}, "control", 300)

    def stop(self, zone):
        at, within = now(), self.rng.choice([2, 20, 20, 200, 3000])
        line = self.buttons[zone].post(zone, "stop", {"zone": zone}, within=within, how="broadcast")
        self.stops.append(dict(zone=zone, at=at, line=line, within=within))

    def resume(self, zone):
        self.resumes.append(dict(zone=zone, rig=None, at=now()))
        self.resumer.post(
            zone, "resume", {"zone": zone}, within=self.rng.choice([200, 3000]), how="broadcast"
        )

    def free(self, rig):
        self.resumes.append(dict(zone=None, rig=rig, at=now()))
        for zone in ZONES:
            self.resumer.post(rig, "resume", {"zone": zone}, within=1000)

    def fault(self):
        c, rng = self.c, self.rng
        n, g, zone = rng.randrange(6), rng.randrange(4), rng.choice([[0, 1, 2], [3, 4, 5]])
        kind = rng.choice("kill kill pause two blackout isolate split fade button crash swap hang".split())
        nodes = {"kill": [n], "pause": [n], "two": rng.sample(zone, 2), "blackout": zone}.get(kind)
        uses = set(nodes or [f"g{g}" if kind in ("crash", "swap", "hang") else "net"])
        if uses & self.busy:
            return
        undo, gateway = c.heal, self.gateways[g][-1]
        attach = lambda: self.gateways[g].append(Gateway(c, f"motor/{g}", key=self.keys[g], wait=False))
        if kind == "pause":
            c.pause(n)
            undo = lambda: c.unpause(n)
        elif nodes:
            c.kill(*nodes)
            undo = lambda: [c.start(it) for it in nodes]
        elif kind == "isolate":
            c.cut_nodes([n], [it for it in range(6) if it != n])
        elif kind == "split":
            c.cut_nodes([0, 1, 2], [3, 4, 5])
        elif kind == "button":
            ports = ",".join(map(str, udp_ports(rng.choice([*self.buttons.values(), self.resumer]).proc.pid)))
            hidden = ",".join(map(c.ip, rng.sample(zone, rng.choice([2, 3]))))
            c.cut(f"udp sport {{{ports}}} ip daddr {{{hidden}}}")
        elif gateway.proc.poll() is not None or len(gateway.events) < 2:
            return
        elif kind == "fade":
            c.cut_client(gateway)
        elif kind == "hang":
            gateway.proc.send_signal(signal.SIGSTOP)
            undo = lambda: gateway.proc.send_signal(signal.SIGCONT)
        else:
            kind == "crash" and gateway.proc.kill()
            undo = attach
        self.busy |= uses
        self.undo.append((now() + rng.choice([0.05, 0.3, 1, 2.5]), uses, undo))
        self.faults.append((round(now() - T0, 3), kind, nodes or (n, g), round(self.undo[-1][0] - T0, 3)))

    def mend(self, by):
        for entry in [it for it in self.undo if it[0] <= by]:
            self.undo.remove(entry)
            self.busy -= entry[1]
            entry[2]()

    def run(self, seconds):
        rng, end, crossed = self.rng, now() + seconds, dict.fromkeys(RIGS, 0)
        while now() < end:
            sleep(0.02)
            self.mend(now())
            rig, zone, dice = rng.choice(RIGS), rng.choice(ZONES), rng.random()
            self.drive(rig)
            if dice < 0.012 and now() > max((it["at"] for it in self.stops), default=0) + 0.4:
                self.stop(zone)
            elif 0.1 < dice < 0.118:
                self.resume(zone)
            elif 0.2 < dice < 0.225:
                self.free(rig)
            elif 0.3 < dice < 0.34 and now() > crossed[rig] + rng.choice([0.5, 2.5, 2.5]):
                crossed[rig] = now()
                self.cross(rig)
            elif 0.4 < dice < 0.42 and not CONTROL:
                self.fault()
        self.mend(float("inf"))
        self.c.healthy()
        for g, runs in enumerate(self.gateways):
            # Of two that start together, the older may stay.
            if all(it.proc.poll() is not None for it in runs):
                runs.append(Gateway(self.c, f"motor/{g}", key=self.keys[g]))
        sleep(5)
        self.calm = now()
        for rig in RIGS:
            self.free(rig)
        sleep(0.5)
        for rig in RIGS:
            self.drive(rig)
        sleep(1)

    def check(self):
        cases, failed = Counter(), 0

        def require(holds, name, *facts):
            nonlocal failed
            cases[name] += 1
            if not holds:
                failed += 1
                failed < 6 and say("FAILED", name, *facts)

        for stop in self.stops:
            reports = self.buttons[stop["zone"]].out.get(stop["line"], [])
            stop["delivered"] = {it["to"]: it["at"] for it in reports if it.get("outcome") == "delivered"}
        for rig, runs in zip(RIGS, self.gateways):
            told = sorted(((at, it) for run in runs for at, it in run.raw), key=lambda it: it[0])
            moves = [(at, it["message"]["then"]) for at, it in told if it.get("kind") == "drive"]
            own = [it for it in self.resumes if it["rig"] in (None, rig)]

            def is_resumed(stop, until, own=own):
                same = (it for it in own if it["zone"] in (None, stop["zone"]))
                return any(stop["at"] - 0.01 < it["at"] < until for it in same)

            for run in runs:
                numbers = [it["message"]["then"] for _, it in run.raw if it.get("kind") == "drive"]
                numbers = [int(it[1:]) for it in numbers if it[0] == "d"]
                require(numbers == sorted(set(numbers)), "in order", rig)
            require(
                len({tag for _, tag in moves if tag[0] == "d"}) == sum(it[1][0] == "d" for it in moves),
                "once",
            )
            require(any(at > self.calm for at, _ in moves), "drives in the calm", rig)
            for at, tag in moves:
                for stop in self.stops:
                    when = f"stop {stop['zone']} {stop['at'] - T0:.3f} {stop['delivered'].keys()}, move {at - T0:.3f}"
                    if stop["delivered"].get(rig, at) < self.drives.get(tag, 0):
                        require(is_resumed(stop, at), "delivered stop", rig, tag, when)
                    if tag[0] == "j" and (crossing := self.crossings[int(tag[1:])])["zone"] == stop["zone"]:
                        # The tag is that of the actor's last join, whichever has been confirmed.
                        earlier = [
                            it for it in self.crossings if it["rig"] == rig and it["at"] < crossing["at"]
                        ]
                        is_alone = all(it["at"] < crossing["at"] - 2 for it in earlier)
                        if is_alone and any(it < crossing["at"] for it in stop["delivered"].values()):
                            require(is_resumed(stop, at), "joiner", rig, crossing["at"] - T0, when)
            for run in runs:
                for place, (tripped, trip) in enumerate(run.raw):
                    if trip["event"] != "trip" or trip["age_ms"] is None:
                        continue
                    sent = tripped - trip["age_ms"] / 1000
                    near = [it for it in self.stops if abs(it["at"] - sent) < 0.15]
                    later = [at for at, it in run.raw[place:] if it.get("kind") == "drive"]
                    later += [at for at, _ in moves if at > tripped + 0.2]
                    if near and later:
                        when = f"{near[0]} tripped {tripped - T0:.3f}, move {min(later) - T0:.3f}"
                        require(is_resumed(near[0], min(later)), "trip", rig, when)
        say(
            dict(cases),
            len(self.stops),
            "stops,",
            len(self.crossings),
            "crossings,",
            len(self.faults),
            "faults",
        )
        if failed:
            print(self.faults)
            for it in sorted(self.stops + self.resumes + self.crossings, key=lambda it: it["at"]):
                print({**it, "at": round(it["at"] - T0, 3)})
            for rig, runs in zip(RIGS, self.gateways):
                print(rig, [run.show(T0) for run in runs])
        return failed


def test():
    load = Load(int(sys.argv[1]))
    load.run(float(sys.argv[2]))
    return load.check()


main(test)
