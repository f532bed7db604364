#!/usr/bin/env python3
"""Two clients each send a message, a stop and a drive to one busy crane, whose leader is then paused.
The next leader runs one client's drive before that client's own, earlier stop, though both were accepted.
--control: both senders are in one client."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
import judge
from cluster import NODES
from scripted import CONTROL, give_up, show

MS, ROUNDS = 1e6, 24


def overtakes(c):
    c.start_client("probe-b")
    time.sleep(1)
    clients = ["probe-a", "probe-a" if CONTROL else "probe-b"]
    for n in range(ROUNDS):
        to, first = [f"crane/{n % 6}"], n // 6 % 2
        c.send("probe-a", "planner", to=to, priority="control", within=20)
        c.send("probe-b", "planner", to=to, priority="safety", kind="resume", within=20)
        time.sleep(0.05)
        c.send(
            "probe-a", "planner", to=to, priority="control", kind="haul", within=500, spend=60
        )  # Inside its budget.
        time.sleep(0.042)  # It has about 30 ms to go.
        for who in (first, 1 - first):
            c.send(clients[who], f"s{who}", to=to, priority="control", within=400, key=n)
            c.send(clients[who], f"s{who}", to=to, priority="safety", kind="stop", within=400, key=n)
            c.send(
                clients[who], f"s{who}", to=to, priority="control", kind="drive", within=44, key=n
            )  # Too short to be batched.
            time.sleep(0.002)
        time.sleep(0.004)
        with c.frozen(NODES[n % 6]):
            time.sleep(0.002)
            c.send(
                "probe-a", "button", to=[f"crane/{n % 6 + 6}"], priority="safety", kind="ping", within=20
            )  # It starts the takeover.
            time.sleep(0.15)
        time.sleep(0.5)
    c.conclude()
    j = judge.Judge(c.dir)
    for earlier, turn, later, its in j.found["reordered"]:
        print(
            f"{later.by}: {later.kind} was sent {(later.lo - earlier.lo) / MS:.2f} ms after {earlier.kind}, and ran {(turn.t0 - its.t0) / MS:.2f} ms before it"
        )
    ran = sum(bool(s.turns) for s in j.sends.values() if s.kind == "stop" and s.by[0] == "s")
    print(f"{len(j.found['reordered'])} out of order in {ROUNDS} rounds; {ran} stops ran")
    return len(j.found["reordered"]) if ran else give_up("nothing ran")


show(overtakes)
