#!/usr/bin/env python3
"""pasts.py SEED [SECONDS]: restores at random, and then blackouts with disks of any past, of which one at most is a member's.
Nodes boot late. Whatever was delivered must be in every answer, and the shard must serve once the wrong disks are named.
NEW and OLD name ledger binaries; with OLD the cluster begins on it. With PLAIN nothing is restored, and no operator helps."""

import itertools
import os
import sys

sys.path.insert(0, "testing/bugs/operator")
from lib import *

seed = int(sys.argv[1])
R, T0, ids = random.Random(seed), time.time(), itertools.count(1)
NEW, OLD, PLAIN = os.environ["NEW"], os.environ.get("OLD"), os.environ.get("PLAIN")
ALL = list(range(R.choice([3, 4, 4, 5, 5, 6])))
s = Site(OLD or NEW, nodes=3)
s.set_entries('[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\n')
s.write("rules.toml", "# No rules.\n")
for n in ALL[3:]:
    s.append_node(n)
must, pasts = set(), {n: [] for n in ALL}


class Bug(Exception):
    pass


def log(*a):
    print(f"[{time.time() - T0:5.1f}]", *a, flush=True)


def copy(source, target):
    shutil.rmtree(s.path(target), ignore_errors=True)
    if source and os.path.exists(s.path(source)):
        shutil.copytree(s.path(source), s.path(target), ignore=shutil.ignore_patterns("reserve", "spare-*"))


def view():
    return json.loads(s.cli("status", "--json").stdout)["shards"][0]


def members():
    for _ in range(20):
        it = view()
        if it["leader"]:
            return [int(name[5:]) for name in it["members"]]
    raise Bug("no leader")


def add():
    i = next(ids)
    line = {"to": "cell/0", "kind": "add", "message": {"id": i}, "within_ms": 700}
    if s.send(line, timeout=3)[0].get("outcome") == "delivered":
        must.add(i)
        return True


def answers():
    out = s.send({"ask": "cell/0", "kind": "dump", "within_ms": 700}, timeout=3)
    got = next((it["answer"]["message"]["ids"] for it in out if "answer" in it), None)
    if got is not None and must - set(got):
        raise Bug(f"LOST {must - set(got)}, has {got}")
    return got is not None


def serves(within):
    until = time.time() + within
    while time.time() < until:
        if answers():
            return True
    return False


def settle():
    s.start(*[n for n in ALL if n not in s.procs])
    if not (serves(15) and s.is_healthy(20)):
        raise Bug("does not settle")


def keep(tag):
    for n in ALL:
        copy(f"data/node-{n}", f"{tag}-{n}")
        pasts[n].append(f"{tag}-{n}")


def shuffle():
    """Ends with every node down, and gives the members."""
    settle()
    for _ in range(R.randrange(3) if len(ALL) > 3 else 0):
        n = R.choice(members())
        log("drain", n)
        s.must("drain", f"node-{n}", "--timeout", "20")
        if R.random() < 0.3:
            s.must("undrain", f"node-{n}", "--timeout", "20")
        else:
            drained.append(n)
        if len(ALL) - len(set(drained)) <= 3:
            break
    need(s.is_healthy(), "not healthy")
    seats = members()
    if R.random() < 0.55:
        n = R.choice(seats)
        gap = R.choice([0, 2.5, 2.5])
        log("kill", n, gap)
        s.kill(n)
        time.sleep(gap)
    add()
    s.kill(*list(s.procs))
    log("down, members", seats)
    return seats


def undrain():
    settle()
    for n in ALL:
        if len(ALL) > 3:
            s.must("undrain", f"node-{n}", "--timeout", "20")
    drained.clear()


def phase():
    if len(ALL) - len(set(drained)) <= 3 < len(ALL):
        undrain()
    return shuffle()


drained = []
try:
    log("nodes", len(ALL))
    seats = phase()
    keep("backup")
    at_backup, drained_then, seats_then = set(must), list(drained), seats
    for k in range(R.choice([1, 1, 2])):
        seats = phase()
        keep(f"later{k}")
    s.bin = NEW
    if not PLAIN:
        for n in ALL:
            copy(f"backup-{n}", f"data/node-{n}")
        must, drained, seats = at_backup, drained_then, seats_then
        log("restored")
        if R.random() < 0.5:
            seats = phase()
        else:
            late = R.choice(ALL)
            early = R.choice([n for n in ALL if n != late])
            s.start(*[n for n in ALL if n != late])
            time.sleep(R.choice([0.3, 1.5]))
            if R.random() < 0.5:
                log("dies", early)
                s.kill(early)
            s.start(late)
            log("late", late)
            if not serves(3):
                settle()
            time.sleep(R.choice([0, 2]))
            while not add():
                settle()
            seats = members()
            s.kill(*list(s.procs))
    bad = R.choice(seats)
    wrong = []
    for n in ALL:
        if n == bad or n not in seats and R.random() < 0.7:
            disk = R.choice([None, *pasts[n], pasts[n][-1], pasts[n][-1]])
            log("disk", n, disk)
            copy(disk, f"data/node-{n}")
            wrong.append(n)
    late = R.sample(ALL, R.choice([0, 1, 1, 1, 2]))
    log("members", seats, "late", late)
    for n in R.sample(ALL, len(ALL)):
        if n not in late:
            s.start(n)
            time.sleep(R.choice([0, 0, 0.5]))
    if late and serves(3):
        log("serves early")
        add()
    s.start(*late)
    if not serves(8):
        log("WAITS", view()["trouble"])
        if PLAIN:
            raise Bug("waits")
        others = [n for n in ALL if n not in seats and n not in wrong]
        for n in R.sample(wrong, len(wrong)) * 2 + others + wrong + others:
            ran = s.cli("go-on-without", f"node-{n}", "--accept-loss", "--timeout", "2")
            log(ran.args[2], ran.returncode, (ran.stdout + ran.stderr)[-150:].replace("\n", "|"))
            if serves(0.5):
                break
    settle()
    s.kill(*ALL)
    settle()
    print("PASS", seed)
except (Bug, CannotRun) as why:
    log("FAIL", seed, why)
    print(s.cli("status").stdout)
    sys.exit(1)
