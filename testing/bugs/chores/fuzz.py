#!/usr/bin/env python3
"""fuzz.py SEED SECONDS [PROCEDURE...]: the manual's procedures at random, with kills half way, under a load of zone
stops, crossings, timers and a shared interlock, with gateways attached and a follower of the history.

OLD may name turns/lab built on 0.4.0, on which the cluster then begins. NEXT may name one with later versions of
its states and latches."""

import copy
import itertools
import os
import random
import sys
import uuid

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

SEED, SECONDS, ONLY = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
R, IDS, ZONES = random.Random(SEED), itertools.count(1), ("quay", "yard")
OLD, NEXT = os.environ.get("OLD"), os.environ.get("NEXT")
KEPT = 'kept_by = ["rig/1", "rig/2"]'


class Bug(Exception):
    pass


def rules(name="lane", order=1, extra=""):
    trips = [
        f'[[synchronizer]]\nname = "{z}"\nscope = ["{z}"]\n'
        f'trips = [{{ message = "stop", default = {{ zone = "{z}" }}, resume = "resume" }}]\n'
        for z in ZONES
    ]
    lane = (
        f'[[synchronizer]]\nname = "{name}"\nscope = ["rig"]\n[[synchronizer.interlock]]\nmessage = "enter"\n'
        f'after = "enter"\nuntil = "exit"\nkey = "zone"\nshared = true\n{KEPT}\n{extra}\n'
    )
    return "".join([*trips, lane][::order])


class Model:
    def __init__(self):
        self.once, self.never, self.timers = set(), set(), {}
        self.stopped = {}  # Each stopped zone, with the rigs that its stop passed by.
        self.flags = {}  # When each rig was known to be stopped, by rig and zone.
        self.closed, self.events, self.drives = {}, set(), {}
        self.stirred = set()


def nap(most):
    sleep(R.random() * most)


class Run:
    def __init__(self):
        count = R.choice([3, 4, 4, 5])
        sets = changing("quay", '"rig/0", "rig/1", "rig/2"', more=KEPT)
        sets += changing("yard", '"rig/3", "rig/4"', more='kept_by = ["rig/3", "rig/0"]')
        head = '[settings]\nreplace_after = "3s"\n'
        self.c = Cluster(rigs(6) + MOTORS + sets, rules(), ("main",) * count, head, start=False)
        self.live, self.total, self.rigs, self.drained = list(range(count)), count, 6, set()
        self.m, self.backup_of, self.b, self.gateways, self.all_gateways = Model(), None, None, {}, []
        self.follower, self.is_old, self.is_next, self.lane = None, bool(OLD), False, "lane"
        self.c.binary = OLD or self.c.binary
        self.endpoints, self.boots = 6, {}
        if os.environ.get("BOOTS"):
            self.c.start = self.start_booted

    def start_booted(self, n):
        """Half of all starts follow a boot, which has a new id and a clock that starts anew."""
        c = self.c
        if n not in self.boots or R.random() < 0.5:
            self.boots[n] = R.randrange(-int(now()) + 10, 100000)
            self.write(f"boot-{n}", f"{uuid.uuid4()}\n")
        script = f'mount --bind boot-{n} /proc/sys/kernel/random/boot_id && exec "$@"'
        clocks = [f"--{clock}={self.boots[n]}" for clock in ("monotonic", "boottime")]
        log = open(f"{c.dir}/n{n}.log", "a")
        prefix = ["unshare", "-mT", *clocks, "sh", "-c", script, "-"]
        c.nodes[n] = c.spawn(["node", f"n{n}"], prefix, stdout=log, stderr=log)

    def clients(self):
        c = self.c
        if not self.b:
            self.b = Button(c)
        for n in range(self.endpoints):
            if n not in self.gateways or self.gateways[n].proc.poll() is not None:
                self.gateways[n] = Gateway(
                    c, f"motor/{n}", key=c.key(f"g{next(IDS)}", "--endpoint", f"motor/{n}")
                )
                self.all_gateways.append((f"rig/{n}", self.gateways[n]))
        if not self.follower or self.follower.poll() is not None:
            self.follower = c.spawn(["history", "-f", "--append", "events.jsonl"], stderr=subprocess.DEVNULL)

    def on(self):
        self.clients()
        self.is_on, self.sent = True, []
        self.thread = threading.Thread(target=self.load, daemon=True)
        self.thread.start()

    def load(self):
        r, b, crossed = random.Random(R.random()), self.b, set()
        while self.is_on:
            i, rig, x, zone = next(IDS), f"rig/{r.randrange(self.rigs)}", r.random(), r.choice(ZONES)
            tag = f"t{i}"

            def plain(then, rig=rig):
                return b.post(rig, "plain", {"then": then}, "control", 800)

            if x < 0.3:
                what, line = "count", plain(f"count {tag}")
            elif x < 0.36:
                what, line = "timer", plain(f"timer plain {r.choice([50, 500, 2000])} {i} | count {tag}")
            elif x < 0.42:
                other = f"rig/{r.randrange(self.rigs)}"
                what, line = (
                    "timer",
                    plain(f"send {other} plain control 100000 {r.choice([0, 1000])} | count {tag}"),
                )
            elif x < 0.47:
                what, line = "enter", b.post(rig, "enter", {"zone": tag}, "control", 800)
            elif x < 0.48:
                what, line = (
                    "stop",
                    b.post(zone, "stop", {"zone": zone, "then": "|" + tag}, "safety", 300, "broadcast"),
                )
                self.m.stirred.add(zone)
            elif x < 0.52 and rig not in crossed and rig != "rig/5":
                crossed.add(rig)
                other = ZONES[zone == ZONES[0]]
                what, line = "cross", plain(f"join {zone}; leave {other}")
            elif int(rig[4:]) < self.endpoints:
                self.m.drives[tag] = now()
                what, line = "drive", plain(f"drive 500 | {tag}")
            else:
                continue
            self.sent.append((what, line, rig, zone, tag))
            sleep(0.02)

    def off(self, wait=True):
        if not self.is_on:
            return
        self.is_on = False
        self.thread.join()
        if wait:
            self.b.sync()
        m = self.m
        for what, line, rig, zone, tag in self.sent:
            out = [it for it in self.b.out.get(line, []) if "outcome" in it]
            done = [it for it in out if it["outcome"] == "delivered"]
            if what == "stop":
                for it in done:
                    m.flags.setdefault((it["to"], zone), it["at"])
                    m.events.add((it["to"], tag))
                if done and wait:
                    m.stopped.setdefault(zone, {it["to"] for it in out if it not in done})
                elif done:
                    m.stopped.setdefault(zone, {f"rig/{n}" for n in range(99) if n != 5})
            elif what in ("count", "timer") and out:
                if done:
                    m.once.add(tag)
                elif out[-1]["outcome"] != "unconfirmed":
                    m.never.add(tag)
            elif what == "enter" and done:
                m.closed[tag] = rig

    def no_clients(self):
        self.off(False)
        for proc in [self.b.proc, self.follower, *(it.proc for it in self.gateways.values())]:
            proc.send_signal(signal.SIGINT if proc not in (self.b.proc, self.follower) else signal.SIGKILL)
            proc.wait()
        self.b, self.gateways = None, {}

    def check(self):
        self.off()
        self.clients()
        b, m, c = self.b, self.m, self.c
        names = [f"rig/{n}" for n in range(self.rigs)]
        end = now() + 12
        while True:
            where = {it: b.where(it) for it in names}
            counts = {}
            for it in where.values():
                for tag, count in it["counts"].items():
                    counts[tag] = counts.get(tag, 0) + count
            lost = [tag for tag in m.once if tag not in counts]
            sets = {it: json.loads(c.run("inspect", it, "--json").stdout) for it in names}
            moving = [it for it in names if any(w in str(sets[it]["sets"]) for w in ("joining", "leaving"))]
            if not lost and not moving or now() > end:
                break
            sleep(0.5)
        wrong = [tag for tag, n in counts.items() if tag != "joined" and (n > 1 or tag in m.never)]
        if lost and any("report rig" in note for it in where.values() for note in it["notes"]):
            say("  reported?", lost, {n for it in where.values() for n in it["notes"] if "report rig" in n})
            m.once -= set(lost)
            lost = []
        if lost or wrong or moving:
            raise Bug(f"lost {lost} wrong {wrong} still crossing {[(it, sets[it]['sets']) for it in moving]}")
        where = {it: b.where(it) for it in names}
        for (rig, zone), at in m.flags.items():
            if zone not in where[rig]["stopped"]:
                raise Bug(f"{rig} has lost its stop by {zone}")
            for of, gateway in self.all_gateways:
                for _, said in gateway.raw if of == rig else ():
                    if said.get("kind") == "drive" and m.drives.get(said["message"]["then"].strip(), 0) > at:
                        raise Bug(f"{rig} drove after its stop: {said}")
        members = {zone: b.reached(zone) for zone in ZONES}
        for rig in names[:5]:
            if not any(rig in it for it in members.values()):
                raise Bug(f"{rig} is in no zone: {members} {sets[rig]['sets']}")
        for zone in ZONES:
            shown = [it for it in names if f"'{zone}'" in str(sets[it]["sets"])]
            if sorted(shown) != members[zone]:
                raise Bug(f"inspect has {shown} in {zone}, but a broadcast reaches {members[zone]}")
        for zone, passed in () if self.is_old else m.stopped.items():
            for rig in set(members[zone]) - passed:
                if zone not in where[rig]["stopped"]:
                    raise Bug(f"{rig} is in stopped {zone}, and not stopped: {where[rig]['turns'][-5:]}")
            b.must("rig/5", "resume", {"zone": zone}, within=2000)
            b.joins("rig/5", f"join {zone}")
            if zone not in b.where("rig/5")["stopped"]:
                raise Bug(f"a joiner is not stopped in {zone}")
            b.do("rig/5", f"leave {zone}")
        keys = R.sample(sorted(m.closed), min(12, len(m.closed)))
        lines = [b.post(R.choice(names), "enter", {"zone": key}, "control", 300) for key in keys]
        b.sync()
        if opened := [key for key, line in zip(keys, lines) if b.out[line][-1]["outcome"] == "delivered"]:
            raise Bug(f"the interlock has opened for {opened}")
        self.check_history()
        say("  ok", len(m.once), len(m.closed), len(m.events), list(m.stopped))
        if R.random() < 0.5:
            self.resume(names)

    def check_history(self):
        for _ in range(10):
            events = [json.loads(it) for it in open(self.c.dir + "/events.jsonl") if it.endswith("\n")]
            stops = [
                (it["actor"], it["message"]["then"][1:])
                for it in events
                if (it["event"], it.get("kind"), it.get("outcome")) == ("message", "stop", "delivered")
                and it.get("message", {}).get("then")
            ]
            if not (lacking := self.m.events - set(stops)):
                break
            sleep(0.5)
        gaps = [it for it in events if it["event"] == "gap"]
        if lacking or len(stops) != len(set(stops)) or len({it["id"] for it in events}) != len(events):
            raise Bug(f"history lacks {lacking} or repeats: {len(stops)} {len(set(stops))}")
        if gaps and not self.backup_of:
            raise Bug(f"gaps {gaps}")

    def resume(self, names):
        b, m = self.b, self.m
        m.stopped.clear()
        m.flags.clear()
        sleep(0.3)
        for zone in (*ZONES, ""):
            if zone:
                b.send(zone, "resume", {"zone": zone}, how="broadcast", within=1000)
            for rig in names:
                b.post(rig, "resume", {"zone": zone}, within=1000)
        b.sync()
        began = now()
        for n in range(self.endpoints):
            b.do(f"rig/{n}", "drive 1000")
        sleep(0.3)
        if still := [n for n in range(self.endpoints) if "drive" not in self.gateways[n].since(began)]:
            say("  no drive for", still, [b.where(f"rig/{n}")["notes"][-1:] for n in still])

    def healthy(self):
        for n in self.live:
            if self.c.nodes[n].poll() is not None:
                raise Bug(f"n{n} has ended")
        self.c.healthy()

    def bounce(self):
        n, gap = R.choice(self.live), R.choice([0, 0.3, 1.5, 2.5, 4.5])
        say("  kill", n, "for", gap)
        self.c.kill(n)
        sleep(gap)
        self.c.start(n)

    def term(self, *ns):
        for n in ns:
            self.c.nodes[n].terminate()
        for n in ns:
            self.c.nodes[n].wait()

    def stop_all(self):
        x = R.random()
        say("  stop all", round(x, 2))
        if x < 0.4:
            self.c.kill(*self.live)
        elif x < 0.7:
            self.term(*self.live)
        else:
            for n in R.sample(self.live, len(self.live)):
                self.term(n)
                nap(1.5)

    def start_all(self):
        gap = R.choice([0, 0, 0.3, 1])
        for n in R.sample(self.live, len(self.live)):
            self.c.start(n)
            nap(gap)
        x = R.random()
        nap(R.choice([0.1, 0.5, 1.5]))
        if x < 0.4:
            self.bounce()
        elif x < 0.6:
            say("  kill all")
            self.c.kill(*self.live)
            for n in self.live:
                self.c.start(n)
        self.healthy()

    def hup(self):
        for n in self.live:
            self.c.nodes[n].send_signal(signal.SIGHUP)
        sleep(0.7)

    def order(self, *args):
        say("  ", args)
        proc = self.c.spawn([*args, "--timeout", "25"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if R.random() < 0.7:
            nap(R.choice([0.7, 1.5]))
            self.bounce()
        out = proc.communicate()[0]
        if proc.returncode:
            say("  failed:", out)
        return proc.returncode == 0

    def roll(self, binary=None):
        old = self.c.binary
        for n in R.sample(self.live, len(self.live)):
            (self.c.kill if R.random() < 0.3 else self.term)(n)
            self.c.binary = binary or old
            self.c.start(n)
            self.healthy()
            nap(0.5)

    def copy(self, a, b):
        shutil.rmtree(f"{self.c.dir}/{b}", ignore_errors=True)
        skip = shutil.ignore_patterns("reserve", "spare-*", "next-*")
        shutil.copytree(f"{self.c.dir}/{a}", f"{self.c.dir}/{b}", ignore=skip)

    def write(self, name, text, mode="w"):
        with open(f"{self.c.dir}/{name}", mode) as file:
            file.write(text)

    def crash(self):
        self.bounce()
        if R.random() < 0.5:
            self.follower.kill()

    def blackout(self):
        self.stop_all()
        self.start_all()

    def wipe(self):
        n = R.choice(self.live)
        self.c.kill(n)
        shutil.rmtree(f"{self.c.dir}/data/n{n}")
        nap(4)
        self.c.start(n)

    def drain(self):
        if self.drained:
            self.order("undrain", f"n{self.drained.pop()}")
        elif len(self.live) > 3:
            n = R.choice(self.live)
            self.drained.add(n)
            if self.order("drain", f"n{n}"):
                other = R.choice([it for it in self.live if it != n])
                self.c.kill(n, other)
                shutil.rmtree(f"{self.c.dir}/data/n{n}")
                sleep(1.5)
                self.c.start(n)
                self.c.start(other)

    def move(self):
        to = R.choice([n for n in self.live if n not in self.drained])
        self.order("move", f"rig/{R.randrange(self.rigs)}", "--to", f"n{to}")

    def replace(self):
        if self.drained or self.backup_of:
            return
        old, new = R.choice(self.live), self.total
        self.total += 1
        self.write("cluster.toml", f'[[node]]\nname = "n{new}"\naddress = "{self.c.ip(new)}:7400"\n', "a")
        self.hup()
        self.c.start(new)
        self.live.append(new)
        self.healthy()
        if self.order("replace", f"n{old}", "--with", f"n{new}"):
            self.healthy()
            self.term(old)
            self.live.remove(old)
            self.c.edit("cluster.toml", f'name = "n{old}"\n', f'name = "n{old}"\nretired = true\n')
            self.hup()
            self.c.healthy = self.healthy_but_retired

    def healthy_but_retired(self):
        def is_up():
            said = json.loads(self.c.run("status", "--json").stdout or "null")
            return (
                said
                and all(it["state"] in ("ready", "retired") for it in said["nodes"])
                and all(it["leader"] and not it["trouble"] for it in said["shards"])
            )

        wait_for("healthy cluster", is_up, 40)

    def append(self):
        if self.rigs >= 10 or self.lane != "lane":
            return
        self.no_clients()
        self.stop_all()
        zone, more = (
            R.choice(ZONES),
            f'[[endpoint]]\nname = "motor/{self.rigs}"\nfrom = ["rig/{self.rigs}"]\n',
        )
        self.write("cluster.toml", rigs(1, f'sets = ["{zone}"]') + more, "a")
        say("  rig", self.rigs, "into", zone)
        self.rigs += 1
        self.endpoints += 1
        self.start_all()

    def backup(self):
        self.stop_all()
        self.no_clients()
        self.backup_of = copy.deepcopy(self.m), set(self.drained)
        self.copy("data", "backup")
        self.start_all()

    def restore(self):
        if not self.backup_of:
            return self.backup()
        self.no_clients()
        self.stop_all()
        self.copy("backup", "data")
        self.m, self.drained = copy.deepcopy(self.backup_of)
        self.m.events.clear()
        self.all_gateways.clear()
        self.start_all()

    def rotate(self):
        for step in ("add", "switch", "retire"):
            self.healthy()
            self.c.run("key", "rotate", step, check=True)
            self.hup()
            if step == "switch":
                os.remove(self.c.dir + "/keys/operator.key")
                self.c.key("operator", "--operator", "--priority", "safety", "--any-target", "--any-kind")
                self.no_clients()
                self.on()
            if R.random() < 0.4:
                self.bounce()

    def edit(self):
        self.lane = R.choice(["lane", self.lane, f"lane{next(IDS)}"])
        text = rules(self.lane, R.choice([1, -1]), R.choice(["", "at_most = 1", 'paired_by = "@anyone"']))
        say("  rule", self.lane)
        if R.random() < 0.4:
            self.stop_all()
            self.write("rules.toml", text)
            return self.start_all()
        self.write("new.toml", text)
        both = 'rules = "rules.toml"\nnext_rules = "new.toml"'
        self.c.edit("cluster.toml", 'rules = "rules.toml"', both)
        self.roll()
        self.write("rules.toml", text)
        self.c.edit("cluster.toml", both, 'rules = "rules.toml"')
        self.roll()

    def release(self):
        if NEXT and not self.is_next:
            self.is_next = True
            self.roll(NEXT)

    def upgrade_without_one(self):
        """One node is dead through the upgrade, and comes back later with its disk of 0.4.0."""
        c, late = self.c, R.choice(self.live)
        c.kill(late)
        self.live.remove(late)
        sleep(R.choice([2.5, 5]))
        self.no_clients()
        self.term(*self.live)
        c.binary, self.is_old = lab(), False
        for n in self.live:
            c.start(n)
        shards = lambda: json.loads(c.run("status", "--json").stdout or '{"shards": [{"leader": null}]}')[
            "shards"
        ]
        wait_for(f"service without n{late}", lambda: all(it["leader"] for it in shards()), 15)
        self.on()
        sleep(R.choice([0.3, 2, 5]))
        if R.random() < 0.7:
            self.stop_all()
            self.live.append(late)
            return self.start_all()
        self.live.append(late)
        c.start(late)

    def upgrade(self):
        if os.environ.get("LATE"):
            return self.upgrade_without_one()
        if R.random() < 0.3:
            self.c.kill(R.choice(self.live))
            nap(4.5)
        if R.random() < 0.5:
            self.no_clients()
            self.stop_all()
        else:
            self.stop_all()
            self.no_clients()
        self.c.binary, self.is_old = lab(), False
        self.start_all()


def test():
    run = Run()
    every = "crash blackout wipe drain move replace append append restore restore rotate edit edit release"
    plan = (
        [*R.choices(["crash", "move", "drain", "backup", "edit"], k=R.randrange(3)), "upgrade"] if OLD else []
    )
    say("nodes", run.live)
    try:
        run.start_all() if not OLD else [run.c.start(n) for n in run.live]
        run.healthy()
        while plan or now() - T0 < SECONDS:
            name = plan.pop(0) if plan else R.choice(ONLY or every.split())
            run.on()
            nap(3)
            say(name, "(old)" if run.is_old else "")
            getattr(run, name)()
            run.healthy()
            if not run.is_on and R.random() < 0.5:
                run.on()
            nap(1)
            run.check()
    except (Bug, CannotRun) as why:
        say("FAIL", SEED, why)
        print(run.c.run("status").stdout)
        if keep := os.environ.get("KEEP"):
            skip = shutil.ignore_patterns("data", "backup")
            shutil.copytree(run.c.dir, f"{keep}/kept-{SEED}", ignore=skip, dirs_exist_ok=True)
        return True


main(test)
