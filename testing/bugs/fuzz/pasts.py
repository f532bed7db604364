#!/usr/bin/env python3
"""pasts.py SEED: restores at random, and then blackouts with disks of any past, of which one at most is a member's.

Nodes boot late. Whatever was delivered must be in every answer, and the shard must serve once the wrong disks are named.
OLD may name turns-lab built on 0.5.0, on which the cluster then begins. With PLAIN nothing is restored, and no operator helps.
"""

import itertools
import random
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

R, ids = random.Random(int(sys.argv[1])), itertools.count(1)
OLD, PLAIN = os.environ.get("OLD"), os.environ.get("PLAIN")
ALL = list(range(R.choice([3, 4, 4, 5, 5, 6])))
must, pasts, drained = set(), {n: [] for n in ALL}, []


class Bug(Exception):
    pass


def view():
    return s.status()["shards"][0]


def order(word, n):
    s.run(word, f"n{n}", "--timeout", "20", check=True)


def send(line):
    """From a new client, which may find no node."""
    said = s.spawn(
        ["send"], ["timeout", "3"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    return [
        json.loads(it)
        for it in said.communicate(json.dumps(line | {"within_ms": 700}) + "\n")[0].splitlines()
    ]


def members():
    for _ in range(20):
        it = view()
        if it["leader"]:
            return [int(name[1:]) for name in it["members"]]
    raise Bug("no leader")


def add():
    tag = f"t{next(ids)}"
    if any(
        it.get("outcome") == "delivered"
        for it in send({"to": "rig/0", "kind": "plain", "message": {"then": f"count {tag}"}})
    ):
        must.add(tag)
        return True


def answers():
    got = next(
        (
            it["answer"]["message"]["counts"]
            for it in send({"ask": "rig/0", "kind": "where"})
            if "answer" in it
        ),
        None,
    )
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
    s.start(*[n for n in ALL if not s.is_alive(n)])
    if not serves(15):
        raise Bug("does not settle")
    s.healthy()


def keep(tag):
    for n in ALL:
        s.copy(f"data/n{n}", f"{tag}-{n}")
        pasts[n].append(f"{tag}-{n}")


def shuffle():
    """Ends with every node down, and gives the members."""
    settle()
    for _ in range(R.randrange(3) if len(ALL) > 3 else 0):
        n = R.choice(members())
        say("drain", n)
        order("drain", n)
        if R.random() < 0.3:
            order("undrain", n)
        else:
            drained.append(n)
        if len(ALL) - len(set(drained)) <= 3:
            break
    s.healthy()
    seats = members()
    if R.random() < 0.55:
        n = R.choice(seats)
        gap = R.choice([0, 2.5, 2.5])
        say("kill", n, gap)
        s.kill(n)
        time.sleep(gap)
    add()
    s.kill(*ALL)
    say("down, members", seats)
    return seats


def undrain():
    settle()
    for n in ALL:
        if len(ALL) > 3:
            order("undrain", n)
    drained.clear()


def phase():
    if len(ALL) - len(set(drained)) <= 3 < len(ALL):
        undrain()
    return shuffle()


def story():
    global must, drained
    say("nodes", len(ALL))
    seats = phase()
    keep("backup")
    at_backup, drained_then, seats_then = set(must), list(drained), seats
    for k in range(R.choice([1, 1, 2])):
        seats = phase()
        keep(f"later{k}")
    s.binary = lab()
    if not PLAIN:
        for n in ALL:
            s.copy(f"backup-{n}", f"data/n{n}")
        must, drained, seats = at_backup, drained_then, seats_then
        say("restored")
        if R.random() < 0.5:
            seats = phase()
        else:
            late = R.choice(ALL)
            early = R.choice([n for n in ALL if n != late])
            s.start(*[n for n in ALL if n != late])
            time.sleep(R.choice([0.3, 1.5]))
            if R.random() < 0.5:
                say("dies", early)
                s.kill(early)
            s.start(late)
            say("late", late)
            if not serves(3):
                settle()
            time.sleep(R.choice([0, 2]))
            while not add():
                settle()
            seats = members()
            s.kill(*ALL)
    bad = R.choice(seats)
    wrong = []
    for n in ALL:
        if n == bad or n not in seats and R.random() < 0.7:
            disk = R.choice([None, *pasts[n], pasts[n][-1], pasts[n][-1]])
            say("disk", n, disk)
            s.copy(disk, f"data/n{n}")
            wrong.append(n)
    late = R.sample(ALL, R.choice([0, 1, 1, 1, 2]))
    say("members", seats, "late", late)
    for n in R.sample(ALL, len(ALL)):
        if n not in late:
            s.start(n)
            time.sleep(R.choice([0, 0, 0.5]))
    if late and serves(3):
        say("serves early")
        add()
    s.start(*late)
    if not serves(8):
        say("WAITS", view()["trouble"])
        if PLAIN:
            raise Bug("waits")
        others = [n for n in ALL if n not in seats and n not in wrong]
        for n in R.sample(wrong, len(wrong)) * 2 + others + wrong + others:
            ran = s.run("go-on-without", f"n{n}", "--accept-loss", "--timeout", "2")
            say(ran.args[2], ran.returncode, (ran.stdout + ran.stderr)[-150:].replace("\n", "|"))
            if serves(0.5):
                break
    settle()
    s.kill(*ALL)
    settle()


def test():
    global s
    s = Cluster(rigs(1), start=False)
    s.binary = OLD or lab()
    for n in ALL[3:]:
        s.append_node(n)
    try:
        story()
    except (Bug, CannotRun) as why:
        say("FAIL", why)
        print(s.run("status").stdout)
        return True


main(test)
