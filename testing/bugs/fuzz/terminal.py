"""The load of procedures.py, and what must hold after each procedure."""

import itertools
import random
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

R, IDS, ZONES = random.Random(), itertools.count(1), ("quay", "yard")
OLD = os.environ.get("OLD")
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
        self.once, self.never, self.pairs, self.sent = set(), set(), set(), set()
        self.stopped = {}  # Each stopped zone, with the rigs that its stop passed by.
        self.flags = {}  # When each rig was known to be stopped, by rig and zone.
        self.closed, self.events, self.drives = {}, set(), {}


class Terminal:
    def __init__(self):
        count = R.choice([3, 4, 4, 5])
        sets = changing("quay", '"rig/0", "rig/1", "rig/2"', more=KEPT)
        sets += changing("yard", '"rig/3", "rig/4"', more='kept_by = ["rig/3", "rig/0"]')
        head = '[settings]\nreplace_after = "3s"\n'
        self.c = Cluster(rigs(6) + MOTORS + sets, rules(), ("main",) * count, head, start=False).attend()
        self.live, self.total, self.rigs, self.drained = list(range(count)), count, 6, set()
        self.m, self.backup_of, self.b, self.gateways, self.all_gateways = Model(), None, None, {}, []
        self.follower, self.is_old, self.lane = None, bool(OLD), "lane"
        self.c.binary = OLD or self.c.binary
        self.endpoints, self.copied = 6, set()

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

            if x < 0.05:
                pair = zip(("", "b"), r.sample(range(self.rigs), 2))
                group = [
                    {"to": f"rig/{n}", "kind": "plain", "message": {"then": f"count {tag}{side}"}}
                    for side, n in pair
                ]
                what, line = "count", b.write(json.dumps({"atomic": group, "within_ms": 800}))
                self.m.pairs.add(tag)
            elif x < 0.3:
                what, line = "count", plain(f"count {tag}")
            elif x < 0.36:
                what, line = "timer", plain(f"timer plain {r.choice([50, 500, 2000])} {i} | count {tag}")
            elif x < 0.42:
                other = f"rig/{r.randrange(self.rigs)}"
                what, line = (
                    "sent",
                    plain(f"send {other} plain control 100000 {r.choice([0, 1000])} | count {tag}"),
                )
            elif x < 0.47:
                what, line = "enter", b.post(rig, "enter", {"zone": tag}, "control", 800)
            elif x < 0.48:
                what, line = (
                    "stop",
                    b.post(zone, "stop", {"zone": zone, "then": "|" + tag}, "safety", 300, "broadcast"),
                )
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
            elif what in ("count", "timer", "sent") and out:
                if what == "sent":
                    m.sent.add(tag)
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
        wrong += [f"torn {tag}" for tag in m.pairs if (tag in counts) != (f"{tag}b" in counts)]
        if lost and any("report rig" in note for it in where.values() for note in it["notes"]):
            say("  reported?", lost, {n for it in where.values() for n in it["notes"] if "report rig" in n})
            m.once -= m.sent & set(lost)
            lost = [tag for tag in lost if tag not in m.sent]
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
