#!/usr/bin/env python3
"""Actors command their own motors and a gate of two shards, under random faults: `commands.py SEED SECONDS`.

The gateways are `watch`, Python and C. It checks what they were handed against the turns that counted, and against the
outcomes that the actors were told.
--moves: each zone has a spare node, shards are moved, and hosts boot.
"""

import os
import random
import sys
from collections import Counter, defaultdict

sys.path.insert(0, "testing/bugs/turns")
from rig import *

FOLDER, BUILT = os.path.dirname(os.path.abspath(__file__)), os.path.abspath("target/checks")
RIGS = [f"rig/{n}" for n in range(3)]
ENDPOINTS = ["gate", "motor/0", "motor/2"]
ENTRIES = rigs(2, 'node = "n0"') + rigs(1, 'node = "n3"') + MOTORS
ENTRIES += '[[endpoint]]\nname = "gate"\nfrom = ["rig"]\n'
RULES = TRIP + 'interlock = [{ message = "gated", after = "close", until = "open" }]\n'
# What a confirmation lasts, and an allowance for a busy machine.
STANDS_FOR = 0.1 + 0.06
MOVES = "--moves" in sys.argv
ZONES = [[0, 1, 2, 6], [3, 4, 5, 7]] if MOVES else [[0, 1, 2], [3, 4, 5]]
NODES = sorted(ZONES[0] + ZONES[1])


class Machine(Gateway):
    def __init__(self, c, how, endpoint, key, seed):
        self.how = how
        if how == "watch":
            super().__init__(c, endpoint, key=key, wait=False)
            return
        args = [sys.executable, FOLDER + "/gateway.py", how, endpoint, key, str(seed)]
        self.proc = subprocess.Popen(
            [*args, BUILT + "/libtidegate_c.so"],
            cwd=c.dir,
            env=dict(os.environ, PYTHONPATH=c.dir + "/python"),
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        c.procs.append(self.proc)
        self.events, self.raw = [], []
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        for line in self.proc.stdout:
            self.raw.append((now(), json.loads(line)))


class Load:
    def __init__(self, seed):
        self.rng, self.c = random.Random(seed), Cluster(ENTRIES, RULES, "aaabbbab"[: len(NODES)]).attend()
        shutil.copytree("python/src/tidegate", self.c.dir + "/python/tidegate")
        os.symlink(BUILT + "/lib_native.so", self.c.dir + "/python/tidegate/_native.so")
        self.keys = {it: self.c.key(f"g{n}", "--endpoint", it) for n, it in enumerate(ENDPOINTS)}
        self.gateways = {it: [] for it in ENDPOINTS}
        for endpoint in ENDPOINTS:
            self.attach(endpoint)
        self.driver, self.button = Button(self.c), Button(self.c)
        self.orders, self.undo, self.busy, self.faults = {}, [], set(), []

    def attach(self, endpoint):
        how = self.rng.choice(["watch", "python", "c"])
        self.gateways[endpoint].append(Machine(self.c, how, endpoint, self.keys[endpoint], self.rng.random()))

    def order(self, actor, kind, **fields):
        tag, is_safe = len(self.orders) + 1, kind in ("urgent", "close", "stop", "resume")
        sender, within = self.button if is_safe else self.driver, self.rng.choice([20, 200, 1000])
        at = now()
        line = sender.post(actor, kind, dict(fields, tag=tag), "safety" if is_safe else "control", within)
        self.orders[tag] = dict(fields, actor=actor, kind=kind, tag=tag, at=at, word=(sender, line))

    def step(self):
        rng = self.rng
        n, dice = rng.randrange(3), rng.random()
        actor, own = RIGS[n], f"motor/{n}" if n != 1 else ""
        to, life = rng.choice(["gate", own or "gate"]), rng.choice([20, 100, 500, 2000])
        pad, spend = rng.choice([0] * 8 + [1500, 6000]), rng.choice([0] * 20 + [3, 30])
        if dice < 0.9:
            release = rng.choice([0, 0, 0, life // 4, life // 2])
            kind = rng.choice(["plain", "plain", "gated"])
            self.order(actor, kind, to=to, life=life, release=release, spend=spend, pad=pad)
        elif dice < 0.91:
            self.order(actor, "plain", to=to, life=life, safety=True, spend=spend, pad=pad)
        elif dice < 0.925:
            self.order(actor, "urgent", to=to, life=life, safety=True, pad=pad)
        elif dice < 0.935:
            self.order(actor, "stop", to=own, life=life, safety=True)
        elif dice < 0.945:
            self.order(actor, "close")
        else:
            self.order(actor, "open")

    def fault(self):
        c, rng = self.c, self.rng
        n, endpoint, zone = rng.choice(NODES), rng.choice(ENDPOINTS), rng.choice(ZONES)
        kinds = "kill term pause blink two blackout isolate link loss fade deaf mute some crash swap hang"
        kind = rng.choice(kinds.split() + ["move", "move", "move", "blackout"] * MOVES)
        nodes = dict(kill=[n], term=[n], pause=[n], blink=rng.sample(zone, 2), two=rng.sample(zone, 2))
        nodes = dict(nodes, blackout=zone).get(kind)
        uses = set(nodes or [endpoint if kind in ("crash", "swap", "hang") else "net"])
        undo, gateway, lasts = c.heal, self.gateways[endpoint][-1], rng.choice([0.05, 0.3, 1, 2])
        if uses & self.busy:
            return
        elif kind in ("pause", "blink"):
            c.pause(*nodes)
            undo, lasts = lambda: c.unpause(*nodes), lasts if kind == "pause" else 0.02
        elif kind == "term":
            c.nodes[n].terminate()
            undo, lasts = lambda: (c.kill(n), c.start(n)), 1
        elif kind == "move":
            actor = "rig/0" if n in ZONES[0] else "rig/2"
            quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            c.spawn(["move", actor, "--to", f"n{n}", "--timeout", "3"], **quiet)
            uses, undo = set(), lambda: None
        elif nodes:
            c.kill(*nodes)
            for it in nodes if MOVES and rng.random() < 0.6 else []:
                c.boot(it)
            undo = lambda: [c.start(it) for it in nodes]
        elif kind == "isolate":
            c.cut_nodes([n], [it for it in NODES if it != n])
        elif kind == "link":
            c.cut("ip saddr {} ip daddr {}".format(*map(c.ip, rng.sample(zone, 2))))
        elif kind == "loss":
            c.cut(f"numgen random mod 100 < {rng.choice([10, 40])}")
        elif gateway.proc.poll() is not None or len(gateway.raw) < 2:
            return
        elif kind in ("fade", "deaf", "mute", "some"):
            ports = "{" + ",".join(map(str, udp_ports(gateway.proc.pid))) + "}"
            some = "{" + ",".join(map(c.ip, rng.sample(zone, rng.choice([1, 2, 3])))) + "}"
            ways = dict(deaf=[f"udp dport {ports}"], mute=[f"udp sport {ports}"])
            ways["some"] = [f"udp dport {ports} ip saddr {some}", f"udp sport {ports} ip daddr {some}"]
            c.cut(*ways.get(kind, ways["deaf"] + ways["mute"]))
        elif kind == "hang":
            gateway.proc.send_signal(signal.SIGSTOP)
            undo = lambda: gateway.proc.send_signal(signal.SIGCONT)
        else:
            if kind == "crash":
                gateway.proc.kill()
            undo = lambda: self.attach(endpoint)
        self.busy |= uses
        self.undo.append((now() + lasts, uses, undo))
        self.faults.append((round(now() - T0, 3), kind, nodes or (n, endpoint), lasts))

    def mend(self, by):
        for entry in [it for it in self.undo if it[0] <= by]:
            self.undo.remove(entry)
            self.busy -= entry[1]
            entry[2]()

    def run(self, seconds):
        sleep(1)
        end, rate = now() + seconds, self.rng.choice([0.004, 0.012])
        while now() < end:
            sleep(0.008)
            self.mend(now())
            self.step()
            if self.rng.random() < rate and not CONTROL:
                self.fault()
        self.mend(float("inf"))
        self.c.healthy()
        sleep(5)

    def check(self):
        cases, failed = Counter(), Counter()

        def require(holds, name, *facts):
            cases[name] += 1
            if not holds:
                failed[name] += 1
                failed[name] < 3 and say("FAILED", name, *facts)

        turns, told = {}, defaultdict(list)
        for actor in RIGS:
            ask = lambda it=actor: self.driver.send(it, "dump", None, "control", 4000, "ask")[-1].get(
                "answer"
            )
            record = wait_for("record", ask, 30)["message"]
            for ticket, outcome, _ in record["reports"]:
                told[actor, ticket].append(outcome)
            for tag, ticket, began, ended in (it for it in record["turns"] if it[0]):
                require(tag not in turns, "one turn", tag)
                order = {k: v for k, v in self.orders[tag].items() if k not in ("word", "at")}
                turns[tag] = dict(order, told=told[actor, ticket], stamp=began)
                turns[tag].update(began=round(began / 1e6 - T0, 6), ended=round(ended / 1e6 - T0, 6))
        for tag, order in self.orders.items():
            said = order["word"][0].out.get(order["word"][1], [{}])[-1]
            if said.get("outcome") != "unconfirmed":
                require((said.get("outcome") == "delivered") == (tag in turns), "sender's outcome", said, tag)
        handed = {}
        for endpoint, runs in self.gateways.items():
            safe = [it for it in turns.values() if it.get("to") == endpoint and it.get("safety")]
            for run in runs:
                last, heard, is_first = {}, [], False
                for at, it in run.raw:
                    if it["event"] in ("attached", "leaving"):
                        is_first = True
                        continue
                    if is_first:
                        require(it["event"] == "go_safe", "begins safe", it)
                    is_first, got = False, it.get("got", at) - T0
                    if it["event"] == "go_safe" and it["stands_for"]:
                        heard.append(turns.get(it["stands_for"]["message"]["tag"]))
                        require(heard[-1], "stands for a turn", it)
                    if it["event"] != "command":
                        continue
                    turn = turns.get(it["message"]["tag"])
                    require(turn and turn["stamp"] == it["message"]["began"], "counted", it)
                    if not turn:
                        continue
                    facts = (run.how, round(got, 3), turn)
                    require(turn["tag"] not in handed, "once", *facts)
                    handed[turn["tag"]] = got
                    require(got >= turn["began"] + turn.get("release", 0) / 1e3 - 0.002, "released", *facts)
                    is_latch = turn["kind"] in ("urgent", "stop")
                    require(last.get((turn["actor"], is_latch), 0) < turn["began"], "in order", *facts)
                    last[turn["actor"], is_latch] = turn["began"]
                    for stop in filter(None, heard[-6:]):
                        require(stop["ended"] < turn["began"] + 0.001, "nothing older", *facts, stop)
                    if turn.get("safety"):
                        heard.append(turn)
                    if "asked" not in it:
                        continue
                    asked = it["asked"] - T0
                    require(asked <= turn["began"] + turn["life"] / 1e3, "unexpired", *facts)
                    closes = [
                        it for it in turns.values() if it["kind"] == "close" and turn["kind"] == "gated"
                    ]
                    for stop in [] if turn.get("safety") else safe + closes:
                        mine = stop.get("to") or stop["actor"] == turn["actor"]
                        sender, line = self.orders[stop["tag"]]["word"]
                        said = sender.out[line][-1]
                        if mine and turn["ended"] < stop["began"] and said["outcome"] == "delivered":
                            require(asked < said["at"] - T0 + STANDS_FOR, "withdrawn", *facts, stop)
            brakes = [at - T0 for run in runs for at, it in run.raw if it["event"] in ("go_safe", "trip")]
            for turn in safe:
                is_told = turn["tag"] in handed or any(at > turn["began"] for at in brakes)
                require(is_told, "never vanishes", turn)
        for tag, turn in turns.items():
            if not turn.get("to"):
                continue
            require(turn["told"], "has an outcome", turn)
            final = [it for it in turn["told"] if "last: false" not in it]
            require(len(final) <= 1 and (not final or final[0] == turn["told"][-1]), "one final", turn)
            if final and not final[0].startswith("Unconfirmed"):
                require((final[0] == "Delivered") == (tag in handed), "true outcome", turn, handed.get(tag))
        say(dict(cases), len(self.faults), "faults")
        say(dict(Counter(it["told"][-1][:30] for it in turns.values() if it["told"] and it.get("to"))))
        if failed:
            print(dict(failed), self.faults)
        return bool(failed)


def test():
    load = Load(int(sys.argv[1]))
    load.run(float(sys.argv[2]))
    return load.check()


if "TURNS_RIG_INSIDE" not in os.environ:
    sh(
        "cargo build -q --profile checks -p tidegate-c -p tidegate-python --features tidegate-python/extension"
    )
main(test, "commands")
