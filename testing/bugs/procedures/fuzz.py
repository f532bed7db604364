#!/usr/bin/env python3
"""fuzz.py SEED SECONDS [PROCEDURE...]: the manual's procedures at random, under load, with kills half way.
NEW and OLD name ledger binaries; with OLD the cluster begins on it."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
import itertools

from lib import *

seed, secs, only = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
R = random.Random(seed)
T0 = time.time()
NEW, OLD = os.environ["NEW"], os.environ.get("OLD")


def log(*a):
    print(f"[{time.time() - T0:5.1f}]", *a, flush=True)


class Bug(Exception):
    pass


ZONES, BIG = os.environ.get("ZONES"), os.environ.get("BIG")
N = R.choice([5, 6, 7] if ZONES else [3, 4] if BIG else [3, 4, 4, 5, 6])
s = Site(OLD or NEW, nodes=N)
s.set_entries(
    '[[actors]]\ntype = "cell"\ncount = 4\nequipment = true\nsets = ["quay"]\n\n[[actors]]\ntype = "desk"\ncount = 2\n'
)
s.write(
    "cluster.toml",
    s.read("cluster.toml").replace("\n[[node]]", '\n[settings]\nreplace_after = "3s"\n\n[[node]]', 1),
)
if ZONES:
    text = s.read("cluster.toml")
    for n in range(N):
        text = text.replace(
            f'name = "node-{n}"\n', f'name = "node-{n}"\nzone = "{"main" if n < 4 else "south"}"\n'
        )
    s.write(
        "cluster.toml",
        text.replace(
            "count = 4\n",
            'count = 2\nzone = "south"\nequipment = true\nsets = ["quay"]\n\n[[actors]]\ntype = "cell"\nzone = "main"\ncount = 2\n',
        ),
    )
if BIG:
    s.write("cluster.toml", '\n[[actors]]\ntype = "desk"\ncount = 6\nnode = "node-0"\n', "a")


def rules(ms):
    return f'[[synchronizer]]\nname = "tw"\nscope = ["quay"]\n\n[[synchronizer.requires]]\nmessage = "lift"\nafter = "locked"\nkey = "key"\nwithin = "{ms}ms"\n'


s.write("rules.toml", rules(150))
live, total, cells, drained = list(range(N)), N, 4, set()
ids = itertools.count(1)
must, never, pairs = {}, {}, {}
backups = []
olds = {}


class Load:
    def __init__(me):
        me.p = s.spawn("send")
        me.sent = []
        me.on = True
        me.t = threading.Thread(target=me.run, daemon=True)
        me.t.start()

    def run(me):
        r = random.Random()
        while me.on:
            i = next(ids)
            a, b = (f"cell/{k}" for k in r.sample(range(cells), 2))
            x = r.random()
            add = {"id": i}
            if x < 0.6:
                a = r.choice([a, f"desk/{r.randrange(2)}"])
                l, to = {"to": a, "kind": "add", "message": add}, [a]
            elif x < 0.75:
                l, to = {"atomic": [{"to": t, "kind": "add", "message": add} for t in (a, b)]}, [a, b]
                pairs[i] = to
            elif x < 0.87:
                c = f"cell/{r.randrange(cells)}"
                l, to = (
                    {"to": c, "kind": "pair", "message": dict(id=i, a=a, b=b, release_ms=0, within_ms=700)},
                    [],
                )
                pairs[i] = [a, b]
            else:
                l, to = {"to": a, "kind": "fwd", "message": dict(id=i, to=b, release_ms=0, within_ms=700)}, []
            if BIG and r.random() < 0.06:
                l, to = {"to": f"desk/{r.randrange(2, 8)}", "kind": "add", "message": add}, []
            me.sent.append((i, to))
            try:
                me.p.say({**l, "within_ms": 700})
            except OSError:
                return
            time.sleep(0.008)

    def end(me, wait=3):
        me.on = False
        me.t.join()
        try:
            me.p.stdin.close()
            me.p.wait(wait)
        except Exception:
            me.p.kill()
        me.p.reader.join()
        for _, o in me.p.lines:
            if "line" in o and "outcome" in o:
                i, to = me.sent[o["line"] - 1]
                if o["outcome"] == "delivered":
                    must[i] = to
                elif o["outcome"] in ("missed", "refused"):
                    never[i] = (to, o)


load = None


def on():
    global load
    if not load:
        load = Load()


def off(w=3):
    global load
    if load:
        load.end(w)
        load = None


def nap(x):
    time.sleep(R.random() * x)


def ready(*ns):
    if not s.is_ready(*ns, within=25):
        raise Bug(f"not ready {[(n, s.procs[n].poll()) for n in ns if 'is ready' not in s.read(f'out-{n}')]}")


def healthy():
    for n, p in s.procs.items():
        if p.poll() is not None:
            raise Bug(f"node {n} ended {p.returncode}")
    for n in set(s.procs) - hurt:
        for l in s.read(f"log-{n}").splitlines():
            if any(w in l for w in ("damaged", "is blank", "panicked")):
                raise Bug(f"node {n}: {l}")
    if not s.is_healthy(25):
        raise Bug("not healthy")


def bounce(gap=None):
    n = R.choice(list(s.procs))
    gap = R.choice([0, 0.3, 1.5, 2.5, 4.5]) if gap is None else gap
    log("  kill", n, "for", gap)
    s.kill(n)
    time.sleep(gap)
    s.start(n)


def startall(then=lambda: None):
    order = live[:]
    R.shuffle(order)
    gap = R.choice([0, 0, 0.3, 1.5])
    for n in order:
        s.start(n)
        nap(gap)
    x = R.random()
    if x < 0.4:
        nap(R.choice([0.1, 0.5, 1.5]))
        bounce()
    elif x < 0.6:
        nap(R.choice([0.1, 0.5, 1.5]))
        log("  kill all")
        s.kill(*live)
        s.start(*live)
    then()
    ready(*live)


def stopall():
    x = R.random()
    log("  stop all", round(x, 2))
    if x < 0.35:
        s.kill(*live)
    elif x < 0.7:
        s.stop(*live)
    else:
        for n in R.sample(live, len(live)):
            s.stop(n)
            nap(1.5)


def cp(a, b):
    shutil.rmtree(s.path(b), ignore_errors=True)
    os.makedirs(os.path.dirname(s.path(b)), exist_ok=True)
    shutil.copytree(s.path(a), s.path(b), ignore=shutil.ignore_patterns("reserve"))


def check(strict=True):
    off()
    time.sleep(0.8)
    got = {}
    names = [f"cell/{k}" for k in range(cells)] + ["desk/0", "desk/1"]
    for _ in range(3):
        out = s.send(*[{"ask": a, "kind": "dump", "within_ms": 2000} for a in names], timeout=8)
        got = {names[o["line"] - 1]: o["answer"]["message"]["ids"] for o in out if "answer" in o}
        if len(got) == len(names):
            break
        log("  dump failed", [o for o in out if "answer" not in o and o.get("outcome") != "delivered"][:3])
    else:
        raise Bug("no dump")
    sets = {a: set(v) for a, v in got.items()}
    if not strict:
        must.clear()
        never.clear()
        pairs.clear()
        for a in sets:
            for i in sets[a]:
                must.setdefault(i, []).append(a)
        global floor
        floor = next(ids)
        return
    for a, v in got.items():
        v = [i for i in v if i > floor]
        if len(v) != len(set(v)):
            raise Bug(f"twice in {a}")
    lost = [(i, a) for i, to in must.items() for a in to if i not in sets[a]]
    ghost = [(i, a, o) for i, (to, o) in never.items() for a in to if i in sets[a]]
    torn = [
        (i, a, b)
        for i, (a, b) in pairs.items()
        if a in sets and b in sets and (i in sets[a]) != (i in sets[b])
    ]
    if lost or ghost or torn:
        raise Bug(f"lost {len(lost)} {lost[:5]} ghost {ghost[:3]} torn {torn[:5]}")
    log("  ok", len(must), len(never))


floor = 0


def order(*a):
    p = s.spawn(*a, "--timeout", "25")
    log("  ", a)
    if R.random() < 0.7:
        nap(R.choice([0.05, 0.3, 1]))
        bounce()
    if p.wait() != 0:
        time.sleep(0.1)
        raise Bug(f"{a} failed {p.lines}")


def blackout():
    stopall()
    startall()


def crash():
    bounce()
    nap(1)
    R.random() < 0.5 and bounce()
    ready(*live)


def wipe():
    n = R.choice(live)
    s.kill(n)
    shutil.rmtree(s.path(f"data/node-{n}"))
    time.sleep(R.choice([0, 2, 4]))
    log("  wiped", n)
    s.start(n)
    ready(n)


def oldcopy():
    n = R.choice(live)
    s.stop(n)
    if olds:
        m = R.choice([k for k in olds if k in live] or [n])
        if m != n:
            s.up(n)
            healthy()
            n = m
            s.kill(n)
    if n in olds:
        log("  old copy on", n)
        cp(f"old/{n}", f"data/node-{n}")
        olds.pop(n)
        if R.random() < 0.5:
            log("  with blackout")
            s.kill(*list(s.procs))
            return startall()
    else:
        cp(f"data/node-{n}", f"old/{n}")
        olds[n] = 1
    s.start(n)
    ready(n)


def drain():
    if drained:
        order("undrain", f"node-{drained.pop()}")
    elif len(live) > 3:
        n = R.choice(live[:4] if ZONES else live)
        order("drain", f"node-{n}")
        drained.add(n)


def move():
    if ZONES:
        return order(
            "move",
            f"cell/{R.choice([2, 3])}",
            "--to",
            f"node-{R.choice([n for n in range(4) if n not in drained])}",
        )
    order(
        "move",
        R.choice([f"cell/{R.randrange(cells)}", "desk/0"]),
        "--to",
        f"node-{R.choice([n for n in live if n not in drained])}",
    )


def add():
    global total
    if len(live) >= 6:
        return
    ready(*live)
    n = total
    total += 1
    s.append_node(n)
    s.hup()
    s.start(n)
    live.append(n)
    ready(n)
    return n


def replace():
    if drained or backups:
        return
    old = R.choice(live)
    n = add()
    if n is None:
        return
    order("replace", f"node-{old}", "--with", f"node-{n}")
    ready(*live)
    s.stop(old)
    live.remove(old)
    s.mark_retired(old)
    s.hup()
    shutil.rmtree(s.path(f"data/node-{old}"))


def append():
    global cells
    if len(live) < total:
        return  # Known: append-after-retire.
    off()
    stopall()
    s.write(
        "cluster.toml", '\n[[actors]]\ntype = "cell"\ncount = 2\nequipment = true\nsets = ["quay"]\n', "a"
    )
    c = s.cli("check")
    if c.returncode:
        raise Bug("check " + c.stderr)
    cells += 2
    startall()


def backup():
    stopall()
    off(0.1)
    backups[:] = [(dict(must), list(live), set(drained), floor)]
    for n in live:
        cp(f"data/node-{n}", f"bak/{n}")
    startall()


def restore():
    global floor
    if not backups:
        return backup()
    off(0.1)
    stopall()
    m, had, d, floor = backups[0]
    skip = R.choice(live + [None] * len(live))
    log("  no copy for", skip)
    if R.random() < 0.6:
        n = R.choice(live)
        cp(f"data/node-{n}", f"old/{n}")
        olds[n] = 1
    for n in live:
        shutil.rmtree(s.path(f"data/node-{n}"))
        if n in had and n != skip:
            cp(f"bak/{n}", f"data/node-{n}")
    must.clear()
    must.update(m)
    never.clear()
    drained.clear()
    drained.update(d)
    startall()


def mixed():
    if drained:
        return
    for n in live:
        s.stop(n)
        cp(f"data/node-{n}", f"mix/{n}")
        time.sleep(R.choice([0, 0, 2, 4]))
        s.start(n)
        ready(n)
        healthy()
    off(0.1)
    stopall()
    for n in live:
        cp(f"mix/{n}", f"data/node-{n}")
    shutil.rmtree(s.path("mix"))

    def go_on():
        """A shard that changed seats between two copies may seem to have lost two disks."""
        while not s.is_ready(*live, within=6):
            shards = json.loads(s.cli("status", "--json").stdout)["shards"]
            named = [it["waiting_for"][0] for it in shards if "data is missing" in (it["trouble"] or "")]
            if not named:
                return
            log("  go on without", named[0])
            s.must("go-on-without", named[0], "--accept-loss", "--timeout", "20")

    startall(go_on)
    healthy()
    time.sleep(1)
    check(False)
    on()
    time.sleep(1)


def rotate():
    off()
    for step in ("add", "switch", "retire"):
        ready(*live)
        s.must("key", "rotate", step)
        s.hup()
        if step == "switch":
            os.remove(s.path("keys/operator.key"))
            s.must(
                "key", "issue", "operator", "--operator", "--priority", "safety", "--any-target", "--any-kind"
            )
        if R.random() < 0.5:
            bounce(0)
    ready(*live)


def edit():
    s.write("new.toml", rules(R.randrange(100, 900)))
    base = s.read("cluster.toml")

    def roll():
        for n in live:
            (s.kill if R.random() < 0.3 else s.stop)(n)
            s.start(n)
            ready(n)

    s.write(
        "cluster.toml", base.replace('rules = "rules.toml"', 'rules = "rules.toml"\nnext_rules = "new.toml"')
    )
    roll()
    s.write("rules.toml", s.read("new.toml"))
    s.write("cluster.toml", base)
    roll()


def upgrade():
    if R.random() < 0.5 and len(live) > 3:
        n = R.choice(live)
        gap = R.choice([2, 4.5])
        log("  dead before", n, gap)
        s.kill(n)
        time.sleep(gap)
        off(0.1)
        s.stop(*list(s.procs))
    else:
        off(0.1)
        stopall()
    s.bin = NEW
    startall()


def pause():
    n = R.choice(live)
    p = s.procs[n]
    log("  pause", n)
    p.send_signal(signal.SIGSTOP)
    time.sleep(R.choice([0, 0.5, 2.5, 4.5]))
    for m in R.choices([k for k in live if k != n], k=R.choice([1, 2, 2, 3])):
        log("  restart", m)
        s.kill(m)
        s.start(m)
        time.sleep(R.choice([0, 0.3, 1]))
    p.send_signal(signal.SIGCONT)
    nap(R.choice([0.05, 0.5]))
    if R.random() < 0.5:
        bounce()
    ready(*live)


def goon():
    n = R.choice(live)
    stopall()
    rest = [k for k in live if k != n]
    s.start(*rest)
    time.sleep(1.5)
    r = s.cli("go-on-without", f"node-{n}", "--accept-loss", "--timeout", "4")
    log("  go on without", n, r.returncode, (r.stdout + r.stderr)[-200:].replace("\n", " | "))
    time.sleep(R.choice([0, 1, 2]))
    if R.random() < 0.5:
        log("  kill all")
        s.kill(*rest)
        s.start(*rest)
    s.start(n)
    ready(*live)


def twoblank():
    off()
    time.sleep(1)
    s.kill(*live)
    two = R.sample(live, 2)
    log("  wipe", two)
    for n in two:
        shutil.rmtree(s.path(f"data/node-{n}"))
    s.start(*live)
    time.sleep(1.5)
    if R.random() < 0.5:
        p = s.spawn("go-on-without", f"node-{two[0]}", "--accept-loss", "--timeout", "3")
        nap(0.3)
        bounce()
        p.wait()
        time.sleep(1)
    for n in two:
        log("  ", s.cli("go-on-without", f"node-{n}", "--accept-loss", "--timeout", "4").returncode)
    ready(*live)


def damage():
    import glob

    stopall()
    n = R.choice(live)
    f = R.choice(
        glob.glob(s.path(f"data/node-{n}/*/" + R.choice(["segment-[01].log", "roster", "shard-*"]))) or [None]
    )
    hurt.add(n)
    if f:
        how = R.randrange(3)
        log("  damage", f[len(s.dir) :], how)
        if how == 0:
            os.remove(f)
        elif how == 1:
            os.truncate(f, os.path.getsize(f) // 2)
        else:
            with open(f, "r+b") as h:
                h.seek(min(4096 * R.randrange(5) + 14, os.path.getsize(f) // 2))
                h.write(b"\x55\xaa")
    startall()


def combo():
    import re

    x, y = R.sample(live, 2)
    how = R.choice(["wipe", "old", "old", "seg"])
    hurt.add(y)
    if how == "old":
        if y not in olds:
            s.stop(y)
            cp(f"data/node-{y}", f"old/{y}")
            olds[y] = 1
            s.up(y)
            healthy()
    gap = R.choice([0, 1.1, 2, 3 + R.random() * 0.5, 4.5])
    log("  away", x, gap, "bad", y, how)
    is_paused = R.random() < 0.3
    if R.random() < 0.3 and len(live) > 3 and not drained:
        log("  undrain")
        s.cli("drain", f"node-{x}", "--timeout", "5")
        s.spawn("undrain", f"node-{x}", "--timeout", "1")
        drained.add(x)
        is_paused = False
        nap(R.choice([0.1, 1]))
        gap = 0
    s.procs[x].send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
    time.sleep(gap)
    down = {y} | set(R.choice([[], [R.choice(live)], live])) | (set() if is_paused else {x})
    log("  down", down, "paused", is_paused)
    s.kill(*down)
    if how == "wipe":
        shutil.rmtree(s.path(f"data/node-{y}"))
    elif how == "old":
        cp(f"old/{y}", f"data/node-{y}")
    else:
        d = s.path(f"data/node-{y}/planning/")
        os.remove(d + min(f for f in os.listdir(d) if f.startswith("segment")))
    for n in R.sample(list(down), len(down)):
        s.start(n)
        nap(R.choice([0, 1.5]))
    s.procs[x].send_signal(signal.SIGCONT)
    for _ in range(3):
        if s.is_ready(*live, within=6) and s.is_healthy(5):
            break
        out = s.cli("status").stdout
        log("  WAITS", [l for l in out.splitlines() if "stopped:" in l])
        for n in set(re.findall(r"go-on-without (node-\d)", out)):
            s.cli("go-on-without", n, "--accept-loss", "--timeout", "3")
    ready(*live)
    if x in drained:
        s.cli("undrain", f"node-{x}")
        drained.discard(x)


hurt = set()
ALL = [
    pause,
    blackout,
    crash,
    wipe,
    oldcopy,
    oldcopy,
    drain,
    move,
    add,
    replace,
    append,
    backup,
    restore,
    restore,
    mixed,
    rotate,
    edit,
]
if only:
    ALL = [globals()[n] for n in only]
try:
    log("nodes", N)
    s.up(*live) if OLD else startall()
    if BIG:
        for k in range(2, 8):
            s.send({"to": f"desk/{k}", "kind": "fill", "message": {"count": 90000}, "within_ms": 3000})
    plan = (
        [R.choice([blackout, crash, move, drain, backup, oldcopy]) for _ in range(R.randrange(3))] + [upgrade]
        if OLD
        else []
    )
    while time.time() - T0 < secs:
        f = plan.pop(0) if plan else R.choice(ALL)
        on()
        time.sleep(0.5)
        log(f.__name__, "(old)" if s.bin == OLD else "")
        f()
        on()
        healthy()
        time.sleep(0.5)
        check()
    print("PASS", seed)
except (Bug, CannotRun) as e:
    log("FAIL", seed, e)
    s.show("status", lines=40) if 0 else print(s.cli("status").stdout)
    keep = os.environ.get("KEEP", ".") + f"/kept-{seed}"
    shutil.copytree(s.dir, keep, ignore=shutil.ignore_patterns("reserve", "segment*"), dirs_exist_ok=True)
    sys.exit(1)
