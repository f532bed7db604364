"""The faults that run.py deals, and which of them may come together."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import NODES, between, now, order

EVERYONE = [*NODES, "client-0", "client-1", "flood"]
DISK, MOVES = {"wipe", "rollback", "corrupt", "given_up"}, {"drain", "replace", "move", "outage"}
ALONE = {"blackout", "full_stop", "power_cut", "cell_power_cut", "wiped_move", "kill_two", "new_rules"}
ALONE |= {"staggered_reboot", "backlog_kill", "long_cut", "stop_takeover", "regroup", "lone_replica"}
ALONE |= {"restore", "lone_leader"}
# At most one fault of each of these sets is in a round. For the first two, that is the docs' fault model.
EXCLUSIVE = [
    DISK,
    MOVES | {"rollback", "given_up"},
    {"pause_client", "kill_client", "swap_gateway", "long_pause"},
]


class Faults:
    """Each public method is a fault, and undoes itself before it returns."""

    def __init__(self, cluster):
        self.c, self.copies, self.spare, self.seats = cluster, {}, NODES[-1], cluster.healthy()
        self.yard, self.abandoned = [], {}
        (cluster.dir / "given-up").mkdir()

    def _shards(self, node):
        return {shard for shard, (_, members) in enumerate(self.seats) if node in members}

    def _down(self, node, seconds, signal=9, meanwhile=lambda: None):
        self.c.stop(node, signal=signal)
        meanwhile()
        time.sleep(seconds)
        self.c.start(node)

    def _frozen(self, name, seconds, meanwhile=lambda: None):
        with self.c.frozen(name):
            time.sleep(seconds)
            meanwhile()

    def _cut(self, rng, links, percent=100):
        with self.c.cut(links, percent):
            time.sleep(rng.uniform(0.05, 2.5))

    def _copy(self, node):
        self.copies[node] = (self._shards(node), self.c.save(node))

    def _operate(self, *args):
        code, text = self.c.command(*args, "--timeout", "40")
        if code:
            self.c.note("trouble", check="recovery", text=f"{args}: {text}")

    def _start_all(self, rng):
        self.c.start(*rng.sample(NODES, len(NODES)))
        self.c.healthy()
        for n in range(2):
            self.c.start_client(f"client-{n}", rng.getrandbits(32), self.rate)

    def _offline(self, rng, change, is_cut=False):
        """Stops everything for a change. One client sends to the last, so timers and held messages wait through it."""
        self.c.start_client("probe-a")
        self.c.finish("client-0")
        for to in ([f"crane/{n}"] for n in range(12)):  # An opening that is older than the last closing.
            held = order(to, kind="clear", release=rng.randrange(2000, 4000), within=9000)
            self.c.send("probe-a", "held", to=["account/4"], then=[held], priority="control")
            self.c.send("probe-a", "closing", to=to, kind="bar", release=200, priority="control")
        self.c.finish("probe-a")
        self.c.stop(*NODES, signal=rng.choice([15, 15, 9]))
        self.c.stop("client-1", "history")
        change()
        self.c.reboot(*NODES * is_cut)
        self._start_all(rng)
        self.c.follow_history()

    def _upgrade(self, rng):
        since, is_cut = now(), rng.random() < 0.5
        self._offline(rng, self.c.upgrade, is_cut)
        self.c.note("fault", name="upgrade", node="", since=since)
        self.c.note("round", faults=[["power_cut" if is_cut else "full_stop", ""]], since=since)
        print("upgraded", "after a power cut" * is_cut, flush=True)

    def regroup(self, rng, _):
        """An edit adds a changing set, which nobody resumes, or a member to the last one."""
        file, crane = self.c.dir / "cluster.toml", f"crane/{rng.randrange(12)}"
        text, last = file.read_text(), f'members = ["{self.yard[-1]}"' if self.yard else None
        if last and crane not in self.yard and rng.random() < 0.6:
            head, _, tail = text.rpartition(last)
            text, self.yard = f'{head}members = ["{crane}", "{self.yard[-1]}"{tail}', [*self.yard, crane]
        else:
            text += (
                f'[[set]]\nname = "yard{next(self.c.numbers)}"\nmembers = ["{crane}"]\nmay_join = ["crane"]\n'
            )
            text, self.yard = text + f'kept_by = ["crane/{rng.randrange(12)}"]\n', [crane]

        def edit():
            file.write_text(text)
            self.c.note("no_history", cranes=[crane])

        self._offline(rng, edit)
        time.sleep(3)  # Its ordinary turns wait until it has entered.

    def kill(self, rng, node):
        self._down(node, rng.uniform(0, 2.5))

    def terminate(self, rng, node):
        self._down(node, rng.uniform(0, 1), 15, lambda: self._copy(node))

    def outage(self, rng, node):
        self._down(node, rng.uniform(5, 7))  # Past replace_after.

    def pause(self, rng, node):
        self._frozen(node, rng.choice([0.01, 0.03, 0.1, 0.3, 1, 2.5]))

    def stutter(self, rng, node):
        for _ in range(20):
            self._frozen(node, rng.uniform(0.002, 0.1))
            time.sleep(rng.uniform(0.001, 0.1))

    def isolate(self, rng, node):
        self._cut(rng, between([node], EVERYONE))

    def deaf(self, rng, node):
        self._cut(rng, [(other, node) for other in EVERYONE])

    def mute(self, rng, node):
        self._cut(rng, [(node, other) for other in EVERYONE])

    def split(self, rng, _):
        side = rng.sample(EVERYONE, rng.randint(2, 5))
        self._cut(
            rng, between(side, [e for e in EVERYONE if e not in side])[:: rng.choice([1, 2])]
        )  # Or one-way.

    def links(self, rng, _):
        for _ in range(2):
            self._cut(rng, rng.sample(between(EVERYONE, EVERYONE), 40))

    def loss(self, rng, node):
        self._cut(rng, between([node], EVERYONE), rng.choice([3, 10, 30]))

    def congest(self, rng, _):
        """Every packet queues for up to 40 ms, and the excess is lost."""
        limit = f"tbf rate {rng.choice([10, 15, 25])}mbit burst 16k latency {rng.choice([3, 10, 40])}ms"
        subprocess.run(f"tc qdisc add dev lo root {limit}".split(), check=True)
        time.sleep(rng.uniform(1, 2.5))
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)

    def wipe(self, rng, node):
        self._down(node, rng.uniform(0, 1), meanwhile=lambda: self.c.restore(node, {}))

    def rollback(self, rng, node):
        if node not in self.copies or not self.copies[node][0] <= self._shards(
            node
        ):  # Never a former member.
            self._frozen(node, 0.02, lambda: self._copy(node))
            time.sleep(rng.uniform(0.1, 1.5))
        self._down(node, rng.uniform(0, 0.5), meanwhile=lambda: self.c.restore(node, self.copies[node][1]))

    def corrupt(self, rng, node):
        def flip():
            files = [path for path in sorted(self.c.data(node).glob("*/*")) if path.stat().st_size]
            for path in rng.sample(files, min(len(files), 5)):
                content = bytearray(path.read_bytes())
                for _ in range(20):
                    content[rng.randrange(len(content))] ^= 0x55
                path.write_bytes(content)

        self._down(node, 0, meanwhile=flip)

    def drain(self, rng, node):
        self._operate("drain", node)
        time.sleep(rng.uniform(0, 1))
        self._operate("undrain", node)

    def replace(self, _, node):
        if node != self.spare:
            self._operate("replace", node, "--with", self.spare)
            self._operate("undrain", node)
            self.spare = node

    def move(self, rng, node):
        self._operate("move", f"{rng.choice(['account', 'crane'])}/{rng.randrange(3)}", "--to", node)

    def blackout(self, rng, _, signal=9):
        self.c.stop(*NODES, signal=signal)
        for node in rng.sample(NODES, len(NODES)):
            time.sleep(rng.uniform(0, 0.3))
            self.c.start(node)

    def full_stop(self, rng, node):
        self.blackout(rng, node, 15)

    def reboot(self, rng, node):
        self._down(node, rng.uniform(0, 2.5), meanwhile=lambda: self.c.reboot(node))

    def power_cut(self, rng, _, nodes=NODES):
        self.c.stop(*nodes)
        self.c.reboot(*nodes)
        time.sleep(rng.uniform(0, 1.5))
        self.c.start(*nodes)

    def cell_power_cut(self, rng, node):
        self.power_cut(rng, node, NODES[:3] if node in NODES[:3] else NODES[3:6])

    def wiped_move(self, rng, node):
        """A shard moves to the spare, and one of its nodes loses its disk meanwhile."""
        actor, spare = f"{rng.choice(['account', 'crane'])}/{rng.randrange(6)}", self.spare
        with ThreadPoolExecutor(1) as pool:
            moved = pool.submit(self.c.command, "move", actor, "--to", spare, "--timeout", "40")
            time.sleep(rng.uniform(0, 0.4))
            had_ended = moved.done()
            self.wipe(rng, wiped := rng.choice([node, spare]))
        code, text = moved.result()
        # Only the refusal that comes before any order, and only if the spare was down before the command ended.
        if code and wiped == spare and not had_ended and f"{spare} does not answer" in text:
            self.c.expect("start it first" in text, "recovery", f"move {actor} to {spare}: {text}")
            self.c.healthy()
            self._operate("move", actor, "--to", spare)
        else:
            self.c.expect(not code, "recovery", f"move {actor} to {spare}: {text}")

    def kill_two(self, rng, node):
        both = rng.sample(NODES[:3] if node in NODES[:3] else NODES[3:6], 2)
        self.c.stop(*both)
        for node in both:
            time.sleep(rng.uniform(0, 1.5))
            self.c.start(node)

    def long_pause(self, rng, node):
        """Longer than a command or a trip lives."""
        self._frozen(rng.choice([node, "client-0"]), 11)

    def new_rules(self, rng, _):
        """Two steps, each with a rolling restart, bring in a file with one more rule, which holds nothing back."""
        file, number = self.c.dir / "cluster.toml", next(self.c.numbers)
        first, rest = file.read_text().split('rules = "', 1)
        old, rest = rest.split('"', 1)
        rule = f'[[synchronizer]]\nname = "n{number}"\nscope = ["crane"]\ndeadline = [{{ message = "beat", within = "9s" }}]\n'
        (self.c.dir / f"{number}.toml").write_text((self.c.dir / "rules.toml").read_text() + rule)
        for line in [f'rules = "{old}"\nnext_rules = "{number}.toml"', f'rules = "{number}.toml"']:
            file.write_text(first + line + rest)
            self.c.healthy()
            code, said = self.c.command("apply")
            self.c.expect(code == 0, "recovery", said)
            for node in rng.sample(NODES, len(NODES)):
                self._down(node, 0, 15)
                self.c.healthy()

    def one_link(self, rng, node):
        cell = NODES[3:6] if node in NODES[:3] else NODES[:3]
        self._cut(rng, between([node], [rng.choice(cell)]))

    def client_link(self, rng, node):
        self._cut(rng, between([node], ["client-0", "client-1"]))

    def long_cut(self, rng, node):
        """Longer than a short `settle_within`, and than a shard waits for a silent client. Maybe one-way."""
        side = rng.choice([["client-0"], NODES[:3], NODES[3:]])
        links = between(side, [e for e in EVERYONE if e not in side])[rng.randrange(2) :: rng.choice([1, 2])]
        with self.c.cut(links):
            time.sleep(rng.uniform(6, 8))

    def staggered_reboot(self, rng, node):
        """A planned stop, node by node. One host keeps its boot."""
        for each in rng.sample(NODES, len(NODES)):
            self.c.stop(each, signal=15)
        self.c.reboot(*(each for each in NODES if each != node))
        self.c.start(*NODES)

    def backlog_kill(self, rng, _):
        """A leader dies while thousands of one client's messages, and some of its groups, wait there."""
        self.c.start_client("flood")
        shard = rng.randrange(6)
        for n in range(50):
            to = [f"account/{shard + 6 * (n % 4)}", f"account/{(shard + 1) % 6}"]
            self.c.send(
                "flood",
                f"backlog{n % 3}",
                100,
                to=to[:1],
                priority=rng.choice(["bulk", "normal"]),
                release=1500,
                within=9000,
            )
            self.c.send("flood", "groups", to=to, how="atomic", key=3, within=9000)
            time.sleep(0.01)
        self._down(NODES[shard], rng.uniform(0, 1))
        self.c.finish("flood")

    def stop_takeover(self, rng, _):
        """Leaders pause while two clients' stops wait behind their own messages, with a drive behind each."""
        for n in rng.sample(range(6), 6):
            to = [f"crane/{n}"]
            self.c.send("client-0", "opener", to=to, kind="resume", priority="safety", within=20)
            self.c.send("client-0", "opener", to=to, kind="haul", priority="control", within=500, spend=60)
            time.sleep(0.042)
            for client in rng.sample(["client-0", "client-1"], 2):
                for kind, priority, within in [
                    ("op", "control", 400),
                    ("stop", "safety", 400),
                    ("drive", "control", 44),
                ]:
                    self.c.send(client, "hasty", to=to, kind=kind, priority=priority, within=within)
                time.sleep(0.002)
            time.sleep(0.004)
            with self.c.frozen(NODES[n]):
                self.c.send(
                    "client-0", "button", to=[f"crane/{n + 6}"], kind="ping", priority="safety", within=20
                )
                time.sleep(0.15)
            time.sleep(0.4)

    def lone_replica(self, rng, _):
        """Two replicas of a crane's shard pause just as it is stopped, so only the third can brake it."""
        for n in rng.sample(range(6), 3):
            first, second = rng.sample(self.seats[n][1], 2)
            with self.c.frozen(first), self.c.frozen(second):
                since = now()
                self.c.send("client-0", "lone", to=[f"crane/{n}"], kind="stop", priority="safety", within=20)
                time.sleep(0.4)
                self.c.note(
                    "lone_replica",
                    since=since,
                    to=f"hoist/{n}",
                    leads=self.seats[n][0] not in (first, second),
                )
            time.sleep(1)
            self.seats = self.c.healthy() or self.seats

    def lossy(self, rng, _):
        with self.c.cut(between(EVERYONE, EVERYONE), rng.choice([1, 3, 10, 20])):
            time.sleep(rng.uniform(1, 3))

    def jitter(self, rng, _):
        self.c.wire(rng.choice([0, 500, 3000]), rng.choice([1000, 5000, 30_000]), rng.choice([0, 10, 100]))
        time.sleep(rng.uniform(1, 3))
        self.c.wire(*self.usual_wire)
        time.sleep(0.1)

    def swap_gateway(self, rng, _):
        hoists = rng.sample(range(12), 4)
        for away in (1, 0):
            for hoist in hoists:
                self.c.attach(f"client-{(hoist + away) % 2}", hoist, rng.choice([0, 0, 10]) * away)
            time.sleep(rng.uniform(0.01, 1.5))

    def kill_history(self, rng, _):
        self.c.stop("history")
        time.sleep(rng.uniform(0, 1))
        self.c.follow_history()

    def pause_client(self, rng, _):
        self._frozen(f"client-{rng.randrange(2)}", rng.choice([0.05, 0.2, 1.5]))

    def kill_client(self, rng, _):
        self.c.stop("client-1")
        self.c.start_client("client-1", rng.getrandbits(32), self.rate)

    def flood(self, rng, _):
        """Two and a half workers' worth of bulk for one shard, and a tenth of one each of normal and control."""
        self.c.start_client("flood")
        accounts = range(rng.randrange(6), 48, 6)
        for _ in range(rng.choice([50, 200])):
            to = [f"account/{rng.choice(accounts)}"]
            for priority, times in [("bulk", 250), ("normal", 10), ("control", 10)]:
                self.c.send("flood", priority, times, to=to, kind="work", priority=priority, within=2000)
            time.sleep(0.01)
        self.c.finish("flood")

    def restore(self, rng, node):
        """Backs all nodes up, runs on, and puts the backup back. The record keeps only the history that goes on."""
        c = self.c
        c.finish("client-0")
        c.stop(*NODES, signal=rng.choice([15, 15, 9]))
        c.stop("client-1", "history")
        backup, kept = {it: c.save(it) for it in NODES}, {*(c.dir / "records").iterdir()}
        notes = (c.dir / "records/runner.jsonl").read_text()
        self._start_all(rng)
        time.sleep(rng.uniform(0.2, 2))
        getattr(self, rng.choice(["kill", "pause", "isolate", "outage", "drain"]))(rng, node)
        c.stop(*NODES, "client-0", "client-1")
        for path in {*(c.dir / "records").iterdir()} - kept:
            if int(path.stem) >> 32 != getattr(c.running.get("wire"), "number", None):
                path.rename(c.dir / "given-up" / path.name)
        since = (c.dir / "records/runner.jsonl").read_text()[len(notes) :].splitlines(True)
        (c.dir / "records/runner.jsonl").write_text(notes + "".join(it for it in since if '"trouble"' in it))
        self.abandoned, empty = {it: c.save(it) for it in NODES}, rng.choice([None, rng.choice(NODES)])
        for it in NODES:
            c.restore(it, {} if it == empty else backup[it])
        c.note("no_history", cranes=None)
        since = now()
        self._start_all(rng)
        c.follow_history()
        time.sleep(rng.uniform(0.5, 2))
        for what in "machines", "lane/interlock":  # Its holders are right, since all went back together.
            c.command("release", what)
        c.note("in_doubt", since=since)

    def given_up(self, rng, node):
        """One node gets its directory from the history that the last restore gave up."""
        copy = self.abandoned.get(node, {})
        self._down(node, rng.uniform(0, 0.5), meanwhile=lambda: self.c.restore(node, copy))

    def lone_leader(self, rng, _):
        """Gateways crash. Their leader is then cut off with a client, which sends it stops and attaches."""
        c, n = self.c, rng.choice([1, 3, 5])
        stop = dict(to=[f"crane/{n}"], kind="stop", priority="safety", within=100)
        side = [self.seats[n][0], "client-0"]
        c.stop("client-1")
        c.send("client-0", "button", **stop)
        time.sleep(0.3)
        with c.cut(between(side, [it for it in NODES if it not in side])):
            c.send("client-0", "button", 20, **stop)
            time.sleep(0.01)
            c.attach("client-0", n)
            time.sleep(0.3)
        time.sleep(0.5)
        c.start_client("client-1", rng.getrandbits(32), self.rate)


FAULTS = [name for name in vars(Faults) if not name.startswith("_")]
