#!/usr/bin/env python3
"""Stops to 70 nodes, which is wide enough for relays, after rests and beside failed nodes: `storms.py SEED SECONDS`.

Every outcome must be true. A machine with two sound replicas must be stopped, and one with any must brake.
"""

import random
import sys
import time

sys.path.insert(0, "testing/bugs/turns")
from rig import CONTROL, MOTORS, TRIP, Button, Checks, Cluster, Gateway, main, now, rigs, say, sleep

NODES, ZONE = 70, 7
SAFETY = "--priority", "safety", "--any-kind"
REST_S = 16  # A node rests about 11 s after its last work.
WITHIN_MS = 400  # Leaves room for a busy machine.


def cell(n: int) -> set[int]:
    first = n - n % ZONE
    return {*range(first, first + 3)} if n % ZONE < 3 else {*range(first + 3, first + ZONE)}


class Port(Checks):
    def __init__(self, seed: int) -> None:
        super().__init__()
        self.rng, zones = random.Random(seed), [f"z{n // ZONE}" for n in range(NODES)]
        entries = "".join(rigs(1, f'node = "n{n}"\nsets = ["all"]') for n in range(NODES))
        # Seats stay, so that each cell's replicas are known.
        self.c = c = Cluster(entries + MOTORS + '[settings]\nreplace_after = "1h"\n', TRIP, zones=zones)
        self.gateways = {
            n: Gateway(c, f"motor/{n}", key=c.key(f"g{n}", "--endpoint", f"motor/{n}")) for n in range(NODES)
        }
        self.button = Button(c, "--braked", key=c.key("button", "--target", "all", *SAFETY))
        self.stranger = Button(c, key=c.key("stranger", "--target", "rig/0", *SAFETY))
        self.office = Button(c)

    def fail(self) -> set[int]:
        c, rng = self.c, self.rng
        # A zone's first two nodes are its relays.
        places = [[0], [0], [1], [0, 1], [0, 1], [0, 4], [5], range(ZONE)]
        firsts = rng.sample(range(0, NODES, ZONE), 0 if CONTROL else rng.choice([0, 1, 3]))
        nodes = {first + it for first in firsts for it in rng.choice(places)}
        how = rng.choice(["kill", "pause", "saddr", "daddr"])
        say(how, sorted(nodes))
        if how in ("kill", "pause"):
            getattr(c, how)(*nodes)
        else:
            c.cut(*(f"ip {how} {c.ip(n)}" for n in nodes))
        return nodes

    def storm(self, tag: str) -> None:
        c, rest_s = self.c, self.rng.choice([0.2, REST_S])
        due_ms, timer = (time.time() + rest_s) * 1000, f"timer plain {int(rest_s * 1000)} 1|stamp {tag}"
        self.office.must("all", "plain", {"then": timer}, "control", 3000, "broadcast")
        set_in_ms = (time.time() + rest_s) * 1000 - due_ms
        sleep(max(0, rest_s - self.rng.choice([1.2, 0.7, 0])))
        failed, began = self.fail(), now()
        sleep(self.rng.choice([0, 0, 0.1, 1]))
        for to in self.rng.sample(range(NODES), 5):
            self.button.post(f"rig/{to}", "urgent", {"zone": tag}, within=WITHIN_MS)
        said = self.button.send("all", "stop", {"zone": tag}, within=WITHIN_MS, how="broadcast")
        sleep(1.6 + rest_s / 10)  # The timers have a tenth for slack.
        braked = {n for n, it in self.gateways.items() if {"trip", "stop"} & {*it.since(began)}}
        c.heal()
        c.unpause(*failed)
        c.start(*(n for n in failed if not c.is_alive(n)))
        c.healthy()
        outcomes = {it["to"]: it["outcome"] for it in said if "to" in it}
        (not_braked,) = (it["not_braked"] for it in said if "not_braked" in it)
        for n in range(NODES):
            rig, state, lost = f"rig/{n}", self.office.where(f"rig/{n}"), len(cell(n) & failed)
            turns = [it for it in state["turns"] if it.endswith(f":{tag}")]
            allowed = {"delivered": [1], "unconfirmed": [0, 1]}.get(outcomes[rig], [0])
            self.require(turns.count(f"stop:{tag}") in allowed, "false_outcome", rig, outcomes[rig], turns)
            self.require(turns == sorted(turns, reverse=True), "reordered", rig, turns)
            self.require(n in braked or rig in not_braked, "false_braked", rig)
            self.require(n in braked or lost > 2, "never_brakes", rig, outcomes[rig])
            late_ms = state["counts"].get(tag, float("inf")) - due_ms
            self.require(late_ms >= -1, "timer_early", rig, late_ms)
            if lost < 2:
                self.require(outcomes[rig] == "delivered", "held_back", rig, outcomes[rig])
                self.require(rig not in not_braked, "brake_untold", rig)
                self.require(late_ms < set_in_ms + rest_s * 100 + WITHIN_MS, "timer_late", rig, late_ms)

    def forbidden(self) -> None:
        """Relays lend a key no right that it lacks."""
        sleep(2)
        began = now()
        self.stranger.send("all", "stop", within=WITHIN_MS, how="broadcast")
        sleep(0.5)
        for n in range(1, NODES):
            self.require(not self.gateways[n].since(began), "forbidden_stop", n, self.gateways[n].show(began))


def test() -> bool:
    port = Port(int(sys.argv[1]))
    end, storms = now() + float(sys.argv[2]), 0
    port.forbidden()
    while now() < end:
        port.storm(f"storm-{(storms := storms + 1)}")
    return port.conclude(f"{storms} storms")


main(test)
