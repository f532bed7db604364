#!/usr/bin/env python3
"""Scripted trials at the edge of the fault model. Each prints what happened, and exits with 0 only if its own
expectations and the judge's checks held. `trials.py all [PREFIX]` runs every case, and prints a line for each."""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from itertools import pairwise

sys.dont_write_bytecode = True
import judge
from checks import MS, deadline, grouped
from cluster import NODES, Cluster, between, build, now, order

STOP = {"kind": "stop", "priority": "safety", "within": 100}
CELL, REST = NODES[:3], NODES[3:]  # Actors 0, 1 and 2 of every six live on the first three nodes.
CASES = {
    "former": [
        *(
            f"{disks} cut"
            for disks in ["kept,kept,kept", "empty,empty,empty", "old,empty,empty", "down,empty,empty"]
        ),
        *(f"{disks} cut" for disks in ["old,old,kept", "down,kept,seated-old", "down,empty,seated-empty"]),
        *(f"{disks} cut" for disks in ["down,old,empty", "old,old,old"]),
        *(f"down,empty,seated-old {link}" for link in ["cut", "busy", "blink", "uncut"]),
        *(f"{disks} uncut" for disks in ["empty,empty,empty", "old,old,old"]),
    ],
    "waits": ["disk", "empty", "without", "blackout", "one-disk", "two-disks"],
    "halt": ["early", "replaced"],
    "restart": ["rolling", "rolling-kill", "two", "planned", "blackout", "cell"],
    "gateway": ["idle", "busy", "paused", "cut", "restarted", "twice", "twice-cut", "twice-lossy"],
    "overdue": ["cut", "blackout", "group", "group-pause"],
    "held": ["1", "20"],
    "settle": [
        *(f"{who} {cut}" for who in ["client", "actor"] for cut in ["5", "55", "65", "5 behind"]),
        "moved 5",
    ],
}


def sent(c, sender, since=0):
    """That sender's sends so far, each with its reports and its handlers' runs."""
    records = judge.load(c.dir)
    sends = sorted(
        (s for s in records["send"] if s.lo > since and s.by.split("@")[0] == sender), key=lambda s: s.lo
    )
    actors = {t.run: t.actor for t in records["turn"]}
    key = lambda r: (actors.get(r.run), r.ticket) if r.run else r.id
    reports, runs = (
        grouped(sorted(records["report"], key=lambda r: r.at), key),
        grouped(records["turn"], lambda t: t.id),
    )
    for s in sends:
        s.reports, s.runs = reports[(s.by, s.ticket) if s.run else s.id], runs[s.id]
    return sends


def say(c, *command):
    start, (code, text) = now(), c.command(*command)
    text = text.split("\nNODE ")[0].strip()
    print("$", *command, f"(exit {code} after {(now() - start) / 1e9:.1f} s)\n{text}", flush=True)


def probe(c, title, client, to, **fields):
    """Sends ten to each, and gives how many were delivered."""
    since = now()
    for actor in to:
        c.send(client, "probe", 10, to=[actor], **fields)
    time.sleep(1)
    last = Counter((s.reports[-1].outcome, s.reports[-1].why) for s in sent(c, "probe", since) if s.reports)
    print(f"{title}:", dict(last), flush=True)
    return last["delivered", None]


@contextmanager
def stop_stream(c):
    """Sends crane/0 a safety message every 20 ms. Leaves in the list the longest time without one landing, in s."""

    def stream():
        while not done.wait(0.02):
            c.send("probe-b", "stream", to=["crane/0"], kind="ping", priority="safety", within=20)

    c.start_client("probe-b")
    done, gap, start = threading.Event(), [], now()
    (thread := threading.Thread(target=stream)).start()
    try:
        yield gap
    finally:
        done.set()
        thread.join()
    end, _ = now(), time.sleep(0.2)
    stops = sent(c, "stream")
    landed = [s.lo for s in stops if s.reports and s.reports[-1].outcome == "delivered"]
    gap.append(max(b - a for a, b in pairwise([start, *landed, end])) / 1e9)
    print(f"{len(landed)} of {len(stops)} stops landed; none for {gap[0]:.2f} s", flush=True)


def former(c, disks, link):
    """DISKS says what becomes of each of a cell's three nodes. Its shards move off it, and it comes back with its
    disk `kept`, `empty` or `old` (a copy from before), or was `down` all along and comes back untouched. Or it keeps
    its seats, and comes back `seated-old` or `seated-empty`. The three are then `uncut`, or cut off: for a
    `blink`, or with a client that probes them (`cut`), or with one that keeps them `busy`."""
    fates, cranes, copies = dict(zip(CELL, disks.split(","))), [f"crane/{n}" for n in range(3)], {}
    drives = lambda title, client: probe(c, f"{title}, drive", client, to=cranes, kind="drive")
    probe(c, "before the copies", "probe-a", to=[*cranes, "account/0"])
    for node in CELL:
        c.stop(node, signal=15)
        copies[node] = c.save(node)
        c.start(node)
        c.healthy()
    for (node, fate), new in zip(fates.items(), REST):
        if fate == "down":
            c.stop(node)
        if not fate.startswith("seated"):
            assert c.command("replace", node, "--with", new)[0] == 0
    c.send("probe-a", "stop", to=[f"crane/{n}" for n in range(12)], how="broadcast", **STOP)
    probe(c, "after the move, account/0", "probe-a", to=["account/0"])
    assert [r.outcome for r in sent(c, "stop")[0].reports].count("delivered") == 12
    c.expect(not drives("stopped", "probe-a"), "second_copy", "a stopped crane drove before any fault")
    c.stop(*[node for node in CELL if node in c.running])
    for node, fate in fates.items():
        if fate.endswith(("old", "empty")):
            c.restore(node, copies[node] if fate.endswith("old") else {})
    with nullcontext() if link == "uncut" else c.cut(between([*CELL, "probe-b"], [*REST, "probe-a"])):
        c.start(*CELL)
        time.sleep(0.5)
        if link in ("cut", "busy"):
            c.start_client("probe-b")
            for _ in range(300):
                for to in [*cranes, "account/0"] * (link == "busy"):
                    c.send("probe-b", "busy", to=[to], priority="control", within=50)
                time.sleep(0.01)
            probe(c, "present side, account/0", "probe-a", to=["account/0"])
            served = probe(c, "former side, account/0", "probe-b", to=["account/0"])
            drove = drives("former side", "probe-b")
            c.expect(
                not served + drove, "second_copy", f"it took {served} messages and {drove} forbidden drives"
            )
    time.sleep(5)
    say(c, "status")
    for client in {"probe-a", "probe-b"} & {*c.running}:
        c.expect(
            probe(c, f"healed, {client}, account/0", client, to=["account/0"]) == 10, "recovery", "no service"
        )
    for node in (c.healthy() or [(None, [])])[0][1]:  # The replicas may differ, so each one leads in turn.
        for to in cranes:
            c.command("move", to, "--to", node, "--timeout", "10")
        drove = drives(f"healed, led by {node}", "probe-a")
        c.expect(not drove, "stop_forgotten", f"led by {node}, stopped cranes drove {drove} times")


def waits(c, step):
    """Each remedy in docs/failures.md for a shard that waits."""
    c.start_client("client-0", 1, 300)
    time.sleep(2)
    c.stop("node-0")
    time.sleep(1)
    others = NODES[1:] if step == "blackout" else NODES[1:3] if step == "one-disk" else NODES[1:2]
    c.stop(*others)
    if step in ("one-disk", "two-disks"):  # The second also gives up node-0's: the docs warn of loss.
        c.restore("node-1", {})
    c.start(*others)
    probe(c, "while it waits", "probe-a", to=["account/0"])
    say(c, "status")
    if step in ("empty", "one-disk"):
        c.restore("node-0", {})
    if step in ("without", "blackout", "two-disks"):
        say(c, "go-on-without", "node-0")
        say(c, "go-on-without", "node-0", "--accept-loss", "--timeout", "20")
        c.expect(probe(c, "without node-0", "probe-a", to=["account/0"]) == 10, "recovery", "no service")
    c.start("node-0")
    if step == "one-disk":  # Two replicas are empty, so it waits for the operator.
        time.sleep(2)
        say(c, "go-on-without", "node-1", "--accept-loss", "--timeout", "20")
    time.sleep(4)
    c.expect(probe(c, "with node-0", "probe-a", to=["account/0"]) == 10, "recovery", "no service")
    say(c, "status")


def halt(c, when):
    """One node dies. Another restarts, `early` or once the first is `replaced`. Two sound nodes should take stops."""
    with stop_stream(c) as gap:
        c.stop("node-0")
        time.sleep(2 if when == "early" else 35)
        c.stop("node-1", signal=15)
        c.start("node-1")
        time.sleep(45 if when == "early" else 5)  # Longer than replace_after.
        say(c, "status")
        c.start("node-0")
        time.sleep(5)
    c.expect(gap[0] < 2, "halt", f"no stop landed for {gap[0]:.1f} s")


def restart(c, how):
    """Work that waits while nodes restart: one at a time, `two` of a cell, all of one `cell`, or all seven."""
    far, start = {"within": 60_000, "release": 20_000}, now()
    cases = {
        "released after": order(["account/0"], **far),
        "released during": order(["account/1"], within=60_000, release=4000),
        "group": order(["account/2", "account/3"], "atomic", key=5, **far),
        "held lift": order(["crane/0"], kind="lift", key=1, within=60_000),
    }
    c.start_client("probe-b")
    for name, case in cases.items():
        c.tell("probe-a", {"send": [name, case, 1]})
    timer = order(["account/12"], "timer", release=20_000)
    for relay, case in [(8, cases["released after"]), (9, cases["released after"]), (12, timer)]:
        c.send("probe-a", "relay", to=[f"account/{relay}"], then=[case])
    c.send("probe-b", "sender stops too", to=["account/6"], **far)
    c.send("probe-a", "latch", to=["crane/1"], **STOP)
    time.sleep(3)
    c.stop("probe-b")  # As an upgrade has it.
    batches = {"two": [NODES[:2]], "cell": [CELL], "planned": [NODES], "blackout": [NODES]}.get(how)
    for nodes in batches or [[node] for node in NODES]:
        c.stop(*nodes, signal=15 if how in ("rolling", "planned") else 9)
        time.sleep(3 if batches else 0)
        c.start(*nodes)
        c.healthy()
    print(f"stopped at 3 s, healthy again at {(now() - start) / 1e9:.1f} s")
    c.send("probe-a", "confirmation", to=["crane/0"], kind="locked", key=1)
    c.expect(
        not probe(c, "drive the stopped crane", "probe-a", to=["crane/1"], kind="drive"), "stop_forgotten", ""
    )
    time.sleep(35 - (now() - start) / 1e9)
    say(c, "explain", "account/6")

    def afterwards(j):
        lost = []
        for s in (s for s in j.sends.values() if s.within == 60_000 or s.how == "timer"):
            events = [(r.at, f"{r.outcome} {r.why or ''}") for r in s.reports] + [
                (t.t0, "RAN") for t in s.turns
            ]
            print(
                s.by,
                s.how,
                *s.to,
                [f"{(at - start) / 1e9:.1f} s {what}".strip() for at, what in sorted(events)],
            )
            lost += [s.by] * (not s.turns)
        # After a loss of power nobody can know the time, and the judge's miss reports are all that is due.
        c.expect(
            not lost or how in ("blackout", "cell"),
            "dropped",
            f"accepted, with 50 s left, and never run: {lost}",
        )

    return afterwards


def gateway(c, case):
    """A hoist is told to drive, its crane is stopped just after, and something is amiss with the gateway."""
    cut = lambda percent=100: c.cut(between(["gate-a"], NODES), percent)
    trouble = {
        "paused": lambda: c.frozen("gate-a"),
        "cut": cut,
        "twice-cut": cut,
        "twice-lossy": lambda: cut(10),
    }
    rounds, second, starts = 40 if case == "twice-lossy" else 10, case.startswith("twice"), []
    c.start_client("gate-a")
    c.start_client("gate-b")
    for n in range(rounds):
        hoist = n % 12
        crane, longer = (
            [f"crane/{hoist}"],
            [order([f"hoist/{hoist}"], "command", within=1000)] * ("cut" in case),
        )
        c.attach("gate-a", hoist, busy_ms=30 * (case == "busy"))
        c.send("probe-a", "latch", to=crane, **STOP | {"kind": "resume"})
        time.sleep(0.5)
        starts.append(now())
        with trouble.get(case, nullcontext)():
            if case == "restarted":
                c.stop("gate-a")
            c.send("probe-a", "drive", 2, to=crane, kind="drive", priority="control", within=20, then=longer)
            time.sleep(0.015)
            if second:
                c.attach("gate-b", hoist)
                time.sleep(0.1)
            c.send("probe-a", "latch", to=crane, **STOP)
            time.sleep(0.04 if case == "paused" else 0.2)
        if case == "restarted":
            c.start_client("gate-a")
            c.attach("gate-a", hoist)
        time.sleep(1)
    first = c.running["gate-a"].number

    def afterwards(j):
        heard = sorted((r for r in j.r["signal"] if r.process == first), key=lambda r: r.at)
        word = lambda r: r.turn.kind if r.what == "command" else r.what
        ends = [start - 490 * MS for start in starts[1:]] + [now()]
        rows = [
            [word(r) for r in heard if since <= r.at < until - 20 * MS] for since, until in zip(starts, ends)
        ]
        print(
            "in each round, the first gateway got:", dict(Counter(" ".join(row) or "nothing" for row in rows))
        )
        moving = sum(row[-1:] == ["drive"] for row in rows)
        c.expect(not moving, "left_moving", f"its last word was to drive, in {moving} of {rounds} rounds")
        untold = sum(second and "detached" not in row for row in rows)
        c.expect(
            not untold, "not_detached", f"it was replaced and never told, in {untold} of {rounds} rounds"
        )

    return afterwards


def settle(c, sender, seconds, behind=False):
    """A message is accepted, and runs while its `client` or `actor` is cut off until SECONDS past the deadline. Its
    shard may have `moved` meanwhile. `behind`: an earlier message to that shard waits for a far release."""
    name = "account/3" if sender == "actor" else "sender"
    orders = [order(["account/6"], within=100_000, release=95_000)] * bool(behind)
    for case in [*orders, order(["account/0"], within=11_000, release=2000)]:
        c.tell("probe-a", {"send": [name, order([name], then=[case]) if sender == "actor" else case, 1]})
    time.sleep(1)
    since, end = now(), time.monotonic() + 10 + int(seconds)
    with c.cut(between(CELL, REST) if sender == "actor" else between(["probe-a"], NODES)):
        for node, new in zip(CELL, REST) if sender == "moved" else []:
            c.command("replace", node, "--with", new)
        c.stop(*CELL if sender == "moved" else [])
        time.sleep(end - time.monotonic())
    c.note("out_of_touch", since=since)
    healed, _ = now(), time.sleep(5)
    c.start(*CELL if sender == "moved" else [])
    mine = lambda sends: next(s for s in sends if s.within == 11_000)
    c.expect(
        mine(sent(c, name)).reports[-1].final, "slow_to_settle", "no final outcome 5 s after contact returned"
    )
    time.sleep(85 - int(seconds) if behind else 0)

    def afterwards(j):
        s = mine(j.sends.values())
        events = [(r.at, r.outcome + " (final)" * r.final) for r in s.reports] + [
            (t.t0, "RAN") for t in s.turns
        ]
        events += [(deadline(s), "deadline"), (healed, "contact returns")]
        print([f"{(at - s.lo) / 1e9:.2f} s {what}" for at, what in sorted(events)])

    return afterwards


def overdue(c, how):
    """An actor's cell is `cut` off from its target, so a report is due at the deadline. The cell may have a `blackout`
    long before that. Or a `group` holds the actor meanwhile, and its leader may then pause (`group-pause`)."""

    def serve(seconds):  # Shows the judge that the shard does.
        for _ in range(seconds * 10):
            for n in range(6, 9):
                c.send("probe-a", "alive", to=[f"account/{n}"], priority="control", within=50)
            time.sleep(0.1)

    senders = [n for n in range(48) if n % 6 < 3 and n // 6 != 1] if how.startswith("group") else [0]
    for n in senders:
        c.send(
            "probe-a", "relay", to=[f"account/{n}"], then=[order(["account/3"], within=15_000, release=5000)]
        )
    time.sleep(0.5)
    for n in senders[1:]:  # One after another, so that the cut finds some actors waiting for a verdict.
        c.send(
            "probe-a", f"group {n}", 100, to=[f"account/{n}", f"account/{n + 3}"], how="atomic", within=3000
        )
    time.sleep(0.1)
    with c.cut(between(CELL, REST)):
        time.sleep(1)
        if how == "blackout":
            c.stop(*CELL)
            time.sleep(5)
            c.start(*CELL)
        serve(18)
        for node in CELL * (how == "group-pause"):
            with c.frozen(node):
                serve(1)
            serve(3)

    def afterwards(j):
        waits = sorted(round(r.held / 1e9, 1) for r in j.r["report"] if r.run in j.counted and r.held > 1e8)
        print("reports that say that they were held, in s:", waits)
        c.expect(waits or not how.startswith("group"), "trial", "the cut found no actor held: run it again")

    return afterwards


def held(c, count):
    """A burst of one sender's drives waits for a stopped crane. Each miss should name the rule."""
    c.send("probe-a", "latch", to=["crane/0"], **STOP)
    time.sleep(0.3)
    c.send("probe-a", "drive", int(count), to=["crane/0"], kind="drive")
    time.sleep(1)
    reasons = Counter(s.reports[-1].why for s in sent(c, "drive"))
    c.expect({*reasons} == {"constraint"}, "rule_unnamed", f"{dict(reasons)}")


def main(trial, *args):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Cluster("-".join([trial, *args]), replace_after="30s") as c:
        c.start(*NODES)
        c.healthy()
        c.start_client("probe-a")
        afterwards = globals()[trial](c, *args)
        c.note("round", faults=[[trial, ""], ["", ""]], since=0)
        c.conclude()
    if afterwards:
        afterwards(judge.Judge(c.dir))
    held = judge.main(c.dir, strict=args == ("planned",))
    shutil.rmtree(c.dir if held else c.dir / "data")
    return not held


def run_all(prefix=""):
    def run(case):
        done = subprocess.run([sys.executable, __file__, *case.split()], capture_output=True, text=True)
        verdict = (done.stdout + done.stderr).split("\nfigures:")[0].strip().splitlines()[-1]
        print("FAIL" if done.returncode else "pass", case, verdict, flush=True)
        return done.returncode

    os.environ["WITNESS_PROGRAM"] = str(build())
    cases = [f"{trial} {args}" for trial in CASES for args in CASES[trial]]
    with ThreadPoolExecutor(4) as pool:
        return any(list(pool.map(run, [case for case in cases if case.startswith(prefix)])))


if __name__ == "__main__":
    if sys.argv[1:2] == ["all"]:
        sys.exit(run_all(*sys.argv[2:]))
    if sys.argv[1:] and sys.argv[1] in CASES:
        sys.exit(main(*sys.argv[1:]))
    usage = [f"{trial} {' | '.join(CASES[trial])}\n    {globals()[trial].__doc__}" for trial in CASES]
    sys.exit("\n\n".join([__doc__, *usage]))
