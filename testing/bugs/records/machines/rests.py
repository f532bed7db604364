#!/usr/bin/env python3
"""Stops machines whose shards have rested, just after their leader was killed, paused or cut off."""

import random
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import verdicts
from rig import Button, Cluster, Gateway, now, say, sleep
from world import rules

MACHINES = [f"carrier/{n}" for n in range(3)]
ENTRIES = '[[actors]]\ntype = "carrier"\ncount = 3\nequipment = true\nsets = ["quay"]\n'
ENTRIES += '[[endpoint]]\nname = "wheels"\neach = "carrier"\n'
# It is shorter than the 250 ms after which a resting leader is replaced anyway.
WITHIN_MS = 150


def datagrams_in(seconds):
    def count():
        return int(
            [it for it in Path("/proc/net/snmp").read_text().splitlines() if "Udp:" in it][1].split()[4]
        )

    before = count()
    sleep(seconds)
    return round((count() - before) / seconds)


def drive(button, machine):
    return button.send(machine, "drive", dict(kind="drive"), "control", 300)[-1]["outcome"]


def one_round(args):
    rng, cluster = random.Random(args.seed), Cluster(ENTRIES, rules("field", ["carrier"]))
    gateways = {it: Gateway(cluster, it.replace("carrier", "wheels")) for it in MACHINES}
    button, end, trials = Button(cluster), now() + args.seconds, []
    while now() < end:
        for holder in "button", "default":
            button.until_delivered("quay", "resume", dict(kind="resume", by=holder), how="broadcast")
        trial = dict(before={it: [drive(button, it) for _ in range(2)] for it in MACHINES})
        awake = datagrams_in(2)
        sleep(rng.uniform(3.5, 6))
        resting, n, how = datagrams_in(1), rng.randrange(3), rng.choice(["kill", "pause", "cut"])
        cluster.cut_nodes([n], {0, 1, 2} - {n}) if how == "cut" else getattr(cluster, how)(n)
        sleep(rng.choice([0, 0, 0.02, 0.2]))
        sent = now()
        reports = button.send(
            "quay", "stop", dict(kind="stop", by="button"), within=WITHIN_MS, how="broadcast"
        )
        trial["outcomes"] = {it["to"]: it["outcome"] for it in reports if "outcome" in it}
        sleep(0.5)
        trial["braked_ms"] = {
            machine: [
                round((at - sent) * 1000) for at, it in gateway.events if at > sent and it != "silence"
            ][:1]
            for machine, gateway in gateways.items()
        }
        cluster.heal()
        cluster.start(n) if how == "kill" else cluster.unpause(n)
        cluster.healthy()
        trial["after"] = {it: drive(button, it) for it in MACHINES}
        say(
            f"{how} n{n}, at {resting} datagrams a second from {awake}:",
            trial["outcomes"],
            trial["braked_ms"],
        )
        trials.append(trial)
        sleep(1.5)
    return trials


def checks(trials):
    for trial in trials:
        for machine in MACHINES:
            is_delivered = trial["outcomes"].get(machine) == "delivered"
            yield "stuck", "delivered" in trial["before"][machine], machine, trial
            yield "rested_stop_missed", is_delivered, machine, trial
            if is_delivered:
                yield "stop_never_brakes", trial["braked_ms"][machine], machine, trial
                yield "moves_while_stopped", trial["after"][machine] != "delivered", machine, trial


def setting(field, value):
    return lambda trials: [it[field].update(dict.fromkeys(MACHINES, value)) for it in trials]


CHANGES = dict(
    stuck=setting("before", []),
    rested_stop_missed=setting("outcomes", "missed"),
    stop_never_brakes=setting("braked_ms", []),
    moves_while_stopped=setting("after", "delivered"),
)

if __name__ == "__main__":
    verdicts.main(__doc__, one_round, checks, CHANGES)
