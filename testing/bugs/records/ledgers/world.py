"""The nodes of lab.rs, their clients, and the record of what those sent."""

import glob
import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import feeds
import readers
from check import MS
from profiles import BASE, PROFILES

HERE = os.path.dirname(os.path.abspath(__file__))
SEEDS = "tidegate://127.0.0.1:20000,127.0.0.1:20003,127.0.0.1:20006"


def now():
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class World:
    def __init__(self, args):
        self.args, self.nodes, self.others, self.sends, self.faults = args, {}, [], [], []
        self.dir, self.lab = (
            tempfile.mkdtemp(prefix="ledgers-", dir="/dev/shm"),
            os.path.abspath(args.upgrade_from or args.lab),
        )
        self.cranes = [f"crane/{n}" for n in range(args.cranes)]
        self.planners = [
            f"planner/{n}" for n in range(max(5, 18 - args.cranes) if args.profile == "wide" else 4)
        ]
        self.mix = {**BASE, **PROFILES[args.profile], "cranes": self.cranes, "planners": self.planners[1:]}
        if args.upgrade_from:  # 0.7.0 has no ids or topics.
            args.jobs, args.readers, args.set = 0, False, [it for it in args.set if "records" not in it]
        self.mix["publishes"] = int(args.readers)
        self.command("init", "--nodes", str(args.nodes), "--port", "20000")
        self.copies, self.posts, self.lock = {}, {}, threading.Lock()
        self.seeded, self.revoked, self.troubles = set(), [], []
        self.tries, self.cuts = [], []
        for folder in "trace", "given-up", "stalls":
            os.mkdir(f"{self.dir}/{folder}")
        head = open(f"{self.dir}/cluster.toml").read().split("[[actors]]")[0]
        head += f'[[actors]]\ntype = "crane"\ncount = {args.cranes}\nequipment = true\n'
        head += f'[[actors]]\ntype = "planner"\ncount = {len(self.planners)}\n'
        head += f'[[set]]\nname = "few"\nmembers = {json.dumps(BASE["few"])}\n'
        head += "[settings]\n" + "\n".join(args.set) + "\n"
        open(f"{self.dir}/cluster.toml", "w").write(head)
        files = ["rules.toml", "crossed.toml"][: 1 + (args.profile == "crossed")]
        self.rules = "".join(open(f"{HERE}/{it}").read() for it in files)
        open(f"{self.dir}/rules.toml", "w").write(self.rules)
        self.command("check")
        for n in range(args.nodes):
            self.boot(n)

    def command(self, *args):
        done = subprocess.run([self.lab, *args], cwd=self.dir, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr

    def boot(self, n):
        open(f"{self.dir}/boot-{n}", "w").write(f"{random.getrandbits(128):032x}\n")

    def start(self, n):
        log = open(f"{self.dir}/log-{n}", "a")
        mount = f'mount --bind boot-{n} /proc/sys/kernel/random/boot_id && exec "$@"'
        seeds = ["-c", SEEDS] * (n in self.seeded)
        env = {**os.environ, "TRACE": f"{self.dir}/trace", "MIX": json.dumps(self.mix)}
        self.nodes[n] = subprocess.Popen(
            ["unshare", "-m", "sh", "-c", mount, "sh", self.lab, "node", f"node-{n}", *seeds],
            cwd=self.dir,
            stdout=log,
            stderr=log,
            env=env,
        )

    def stop(self, n, how=9):
        node = self.nodes.pop(n)
        if node.poll() is not None:
            self.faults.append(("DIED", n, now(), now()))
        node.send_signal(how)
        node.wait()

    def ready(self):
        opener, until = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.time() + 40
        for n in self.nodes:
            while True:
                try:
                    opener.open(f"http://127.0.0.1:{20000 + 3 * n}/ready", timeout=1).read()
                    break
                except OSError:
                    if time.time() > until:
                        subprocess.run([self.lab, "status"], cwd=self.dir)
                        raise TimeoutError(
                            f"node-{n} is not ready after {self.faults[-5:]}; see {self.dir}"
                        ) from None
                    time.sleep(0.05)

    def sender(self):
        process = subprocess.Popen(
            [self.lab, "send", "--within", "1s"],
            cwd=self.dir,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.others.append(process)
        lines, name = [], f"client-{self.others.index(process)}"

        def read():
            for line in process.stdout:
                result = json.loads(line)
                if "line" in result and "late_ms" not in result:
                    lines[result["line"] - 1]["results"].append(result | {"at": now()})

        def post(request, **record):
            record.update(at=now(), results=[], sender=name)
            lines.append(record)
            process.stdin.write(json.dumps(request) + "\n")
            process.stdin.flush()
            return record

        threading.Thread(target=read, daemon=True).start()
        return post, process

    def post(self, into, client, request, **record):
        """Starts the client anew if a restore has ended it."""
        with self.lock:
            if client not in self.posts:
                self.posts[client] = *self.sender(), []
            send, _, sent = self.posts[client]
            sent.append(send(request, **record))
            into.append(sent[-1])

    def load(self, end):
        rng = random.Random(self.args.seed)
        mix, pick = self.mix, rng.choice
        while time.time() < end:
            number, chance = len(self.sends) + 1, rng.random()
            message = dict(id=number, key=pick(mix["keys"]), fuel=pick([1, 2, 3, 4]))
            release = 0 if chance < 0.1 else pick(mix["releases"])
            priority = "safety" if chance < 0.1 else pick(["control", "normal", "bulk"])
            terms = dict(within_ms=pick(mix["withins"]) + release, release_ms=release, priority=priority)
            if chance > 0.9:
                to, how = rng.sample(self.cranes, 2), pick(["atomic", "ordered"])
                kinds = [pick(mix["members"]) for _ in to]
                request = {how: [dict(to=a, kind=k, message=message) for a, k in zip(to, kinds)]}
            else:
                how, kinds = "send", [pick(mix["safeties" if chance < 0.1 else "kinds"])]
                to = [pick(self.cranes + self.planners[1:] if kinds == ["run"] else self.cranes)]
                request = dict(to=to[0], kind=kinds[0], message=message)
            record = dict(
                do=how, id=number, to=to, kinds=kinds, release=release, priority=priority, key=message["key"]
            )
            self.post(self.sends, rng.randrange(6), request | terms, within=terms["within_ms"], **record)
            time.sleep(rng.expovariate(self.args.rate))

    def crash(self, client):
        with self.lock:
            self.end_clients({client} & {*self.posts})

    def end_clients(self, clients=None):
        for _, process, sent in map(self.posts.pop, [*self.posts] if clients is None else clients):
            process.kill()
            process.wait()
            is_behind = False
            for record in sent:
                # Older ones must have had their outcomes. But `send` prints those in the order of its input.
                due = record["at"] + record["within"] * MS
                record.update(killed=is_behind or due + 6000 * MS > now())
                is_behind |= not record["results"] and due + 1000 * MS > now()

    def data(self, n):
        return Path(f"{self.dir}/data/node-{n}")

    def save(self, n):
        files = (p for p in self.data(n).rglob("*") if p.is_file() and p.name != "reserve")
        copy = {
            p.relative_to(self.data(n)): p.read_bytes()
            for p in files
            if not p.name.startswith(("spare-", "next-"))
        }
        self.copies[n] = [*self.copies.get(n, [])[-2:], copy]
        return copy

    def put(self, n, copy):
        shutil.rmtree(self.data(n))
        for path, content in copy.items():
            (self.data(n) / path).parent.mkdir(parents=True, exist_ok=True)
            (self.data(n) / path).write_bytes(content)

    def stop_all(self):
        how = random.choice([15, 15, 9])
        for n in random.sample(list(self.nodes), len(self.nodes)):
            self.stop(n, how)

    def start_all(self):
        for n in random.sample(range(self.args.nodes), self.args.nodes):
            self.start(n)
            time.sleep(random.choice([0, 0, 0.2]))

    def await_seats(self):
        """A newcomer counts as a bad disk until it has caught up, and only one may be bad at a time."""
        before, patience = None, time.monotonic() + 20
        while self.args.nodes > 3 and time.monotonic() < patience:
            text = subprocess.run([self.lab, "status", "--json"], cwd=self.dir, capture_output=True).stdout
            shards = json.loads(text or "{}").get("shards", [])
            seats = [shard["members"] for shard in shards]
            if seats == before and not any(shard["trouble"] for shard in shards):
                return
            before = seats
            time.sleep(1.5)

    def try_revoked_keys(self):
        for name in self.revoked[:1] + self.revoked[1:][-1:]:
            if self.is_heard(name):
                self.troubles.append(("revoked_key_works", name))

    def is_heard(self, key):
        ask = [self.lab, *f"send planner/0 where --ask --within 2s --key keys/{key}.key".split()]
        return subprocess.run(ask, cwd=self.dir, capture_output=True).returncode == 0

    def run(self):
        for n in range(self.args.nodes):
            self.start(n)
        self.ready()
        end = time.time() + self.args.seconds
        loads = [World.load, *[feeds.feed] * bool(self.args.jobs), *[readers.follow] * self.args.readers]
        loads = [threading.Thread(target=it, args=(self, end), daemon=True) for it in loads]
        threading.excepthook = lambda it: self.troubles.append(("load_failed", repr(it.exc_value)))
        for load in loads:
            load.start()
        while time.time() < end and self.args.faults != "none":
            self.fault(random.choice(self.args.faults.split(",")))
        for load in loads:
            load.join()
        size, quiet = -1, time.time()
        longest = (max(self.mix["withins"]) + max(self.mix["afters"] + self.mix["releases"])) / 1000
        while time.time() < quiet + 2 + longest:
            assert time.time() < end + 90, f"it never comes to rest; see {self.dir}"
            time.sleep(0.3)
            if size != (size := sum(map(os.path.getsize, glob.glob(f"{self.dir}/trace/*")))):
                quiet = time.time()
        post, _ = self.sender()
        asked = {a: post(dict(ask=a, kind="where", within_ms=8000)) for a in self.cranes + self.planners}
        while not all(it["results"] for it in asked.values()):
            time.sleep(0.05)
        ends = {
            a: it["results"][0].get("answer", {}).get("message", it["results"]) for a, it in asked.items()
        }
        self.faults += [("DIED", n, now(), now()) for n, it in self.nodes.items() if it.poll() is not None]
        self.try_revoked_keys()
        if self.args.readers:
            readers.finish(self)
        record = dict(sends=self.sends, troubles=self.troubles, faults=self.faults, ends=ends, end=now())
        record |= dict(
            tries=self.tries, cuts=self.cuts, is_retention_short="records" in "".join(self.args.set)
        )
        json.dump(record, open(f"{self.dir}/record.json", "w"))
