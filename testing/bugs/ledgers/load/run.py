#!/usr/bin/env python3
"""Runs lab.rs under random faults and checks the record: `run.py PROFILE [--faults a,b] [--seconds S]`."""

import argparse
import glob
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

sys.dont_write_bytecode = True
import check

HERE = os.path.dirname(os.path.abspath(__file__))
RULED = "lock lock lift lift unlock drive haul rest tick cycle cross ease beat".split()
SHARED = "hoist hoist open pass enter leave arm arm fire fire disarm horn ping pong".split()
STEPS = "send send send send stop timer timer cancel stimer scancel ask spawn retire atomic ordered broadcast spend"
BASE = dict(
    steps=STEPS.split(),
    safety_steps="send stop stimer scancel atomic spend".split(),
    kinds=["run"] * 10 + RULED + SHARED,
    timers=["run"] * 4 + RULED + SHARED,
    members=["run"] * 8 + RULED,
    safeties="stop resume resume halt grant grant revoke".split(),
    keys=["a", "b"],
    withins=[20, 50, 100, 300, 300, 1000, 3000],
    releases=[0, 0, 0, 0, 0, 10, 200],
    afters=[0, 1, 5, 30, 100, 600],
    slacks=[0, 10, 100, 1000],
    spends=[100, 500, 3000],
    pads=[3000, 9000, 70_000, 300_000],
    fails=0.02,
    deadlined=0.3,
    reacts=0.1,
    interrupted=0.0005,
    padded=0.005,
    really=0.03,
    few=["crane/0", "crane/1", "planner/1"],
)
TIGHTER = [
    ('within = "400ms"', 'within = "250ms"'),
    ("at_most = 2", "at_most = 1"),
    ('at_least = "60ms"', 'at_least = "120ms"'),
    ('at_least = "80ms"', 'at_least = "160ms"'),
    ('open_for = "40ms"', 'open_for = "25ms"'),
    ('key = "key", within = "100ms"', 'key = "key", within = "70ms"'),
    ('within = "300ms", cancelled_by', 'within = "200ms", cancelled_by'),
    ('message = "haul"', 'message = ["haul", "ease"]'),
    ('message = "fire"', 'message = ["fire", "cycle"]'),
    ('message = "horn", after = "horn"', 'message = "horn", after = ["horn", "disarm"]'),
    ('revoked_by = "disarm"', 'revoked_by = ["disarm", "leave"]'),
    ('after = ["tick", "halt"]', 'after = ["tick", "halt", "stop"]'),
    ('after = ["stop", "unlock"]', 'after = ["stop", "unlock", "halt"]'),
    ('after = "ping"', 'after = ["ping", "horn"]'),
]
PLAIN = dict(kinds=["run"] * 30 + ["slow"], timers=["run"], members=["run"] * 30 + ["slow"])
PROFILES = dict(
    all={},
    large=dict(steps=(STEPS + " grow many").split(), padded=0.04),
    wide=dict(PLAIN, steps=(STEPS + " " + STEPS + " wide many").split(), withins=[300, 1000, 3000]),
    order=dict(
        PLAIN, steps=["send"] * 12 + ["stop", "atomic", "spend"], padded=0.02, withins=[30, 300, 3000, 15000]
    ),
    timers=dict(
        steps="timer timer timer cancel stimer scancel send stop spend grow atomic".split(),
        timers=["hoist", "hoist", "lock", "lift", "arm", "fire", "enter", "leave"],
        kinds=["run", "run", "hoist", "lock", "lift"],
        keys=["a"],
    ),
    shared=dict(
        kinds=SHARED + ["run"], timers=SHARED, steps="send send send timer cancel spawn retire".split()
    ),
    local=dict(
        kinds=RULED,
        timers=RULED,
        members=RULED,
        steps="send send send stop stop stimer timer atomic spend grow".split(),
        withins=[30, 100, 300],
    ),
    crossed=dict(
        kinds="hoist hoist hoist fire arm arm lift lock enter leave haul rest grant".split()[:-1],
        timers="hoist hoist fire arm lift lock enter leave haul".split(),
        steps="send send send stop timer timer cancel stimer spawn retire grow".split(),
        withins=[100, 300, 1000],
    ),
    bursts=dict(
        PLAIN,
        steps="send send send send burst timer atomic ask".split(),
        kinds=["run"],
        withins=[300, 3000, 3000, 9000],
        releases=[0] * 40 + [700],
        bursts=[600, 3000, 9000],
        padded=0.0005,
        fails=0.0003,
        reacts=0.001,
        really=0.05,
    ),
    queues=dict(
        steps="send send send burst timer".split(),
        kinds=SHARED,
        timers=SHARED,
        withins=[300, 1500],
        bursts=[600, 1500],
        fails=0.003,
        reacts=0.001,
    ),
    restarts=dict(
        kinds="haul haul haul haul lift drive lock lock rest rest unlock run run".split(),
        timers="rest lock unlock run".split(),
        members="rest lock unlock haul".split(),
        steps="send stop timer timer stimer atomic ordered spend".split(),
        afters=[0, 5, 30, 100, 600, 1500],
    ),
    lives=dict(PLAIN, steps="send send spawn spawn retire atomic ordered ask stop timer grow".split()),
)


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
        self.command("init", "--nodes", str(args.nodes), "--port", "20000")
        os.mkdir(f"{self.dir}/trace")
        head = open(f"{self.dir}/cluster.toml").read().split("[[actors]]")[0]
        head += f'[[actors]]\ntype = "crane"\ncount = {args.cranes}\nequipment = true\n'
        head += f'[[actors]]\ntype = "planner"\ncount = {len(self.planners)}\n'
        head += f'[[set]]\nname = "few"\nmembers = {json.dumps(BASE["few"])}\n'
        head += "[settings]\n" + "\n".join(args.set) + "\n"
        open(f"{self.dir}/cluster.toml", "w").write(head)
        files = ["rules.toml", "crossed.toml"][: 1 + (args.profile == "crossed")]
        self.rules = "".join(open(f"{HERE}/{it}").read() for it in files)
        known = self.rules.partition("\n")[2] if args.upgrade_from else self.rules  # 0.5.0 has no `stops`.
        open(f"{self.dir}/rules.toml", "w").write(known)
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
        env = {**os.environ, "TRACE": f"{self.dir}/trace", "MIX": json.dumps(self.mix)}
        self.nodes[n] = subprocess.Popen(
            ["unshare", "-m", "sh", "-c", mount, "sh", self.lab, "node", f"node-{n}"],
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
        import urllib.request

        opener, until = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.time() + 40
        for n in self.nodes:
            while True:
                try:
                    opener.open(f"http://127.0.0.1:{20000 + 3 * n}/ready", timeout=1).read()
                    break
                except OSError:
                    assert time.time() < until, f"node-{n} is not ready; see {self.dir}"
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
        lines = []

        def read():
            for line in process.stdout:
                result = json.loads(line)
                if "line" in result:
                    lines[result["line"] - 1]["results"].append(result)

        def post(request, **record):
            record.update(at=now(), results=[], sender=f"client-{process.pid}")
            lines.append(record)
            process.stdin.write(json.dumps(request) + "\n")
            process.stdin.flush()
            return record

        threading.Thread(target=read, daemon=True).start()
        return post

    def load(self, end):
        posts, mix, pick = [self.sender() for _ in range(6)], self.mix, random.choice
        while time.time() < end:
            number, chance = len(self.sends) + 1, random.random()
            message = dict(id=number, key=pick(mix["keys"]), fuel=pick([1, 2, 3, 4]))
            release = 0 if chance < 0.1 else pick(mix["releases"])
            priority = "safety" if chance < 0.1 else pick(["control", "normal", "bulk"])
            terms = dict(within_ms=pick(mix["withins"]) + release, release_ms=release, priority=priority)
            if chance > 0.9:
                to, how = random.sample(self.cranes, 2), pick(["atomic", "ordered"])
                kinds = [pick(mix["members"]) for _ in to]
                request = {how: [dict(to=a, kind=k, message=message) for a, k in zip(to, kinds)]}
            else:
                how, kinds = "send", [pick(mix["safeties" if chance < 0.1 else "kinds"])]
                to = [pick(self.cranes + self.planners[1:] if kinds == ["run"] else self.cranes)]
                request = dict(to=to[0], kind=kinds[0], message=message)
            record = dict(
                do=how, id=number, to=to, kinds=kinds, release=release, priority=priority, key=message["key"]
            )
            self.sends.append(pick(posts)({**request, **terms}, within=terms["within_ms"], **record))
            time.sleep(random.expovariate(self.args.rate))

    def filter(self, rules, seconds):
        table = "table ip w { chain c { type filter hook input priority 0\n" + "\n".join(rules) + "\n}\n}"
        subprocess.run(["nft", "-f", "-"], input=table + "\n", text=True, check=True)
        time.sleep(seconds)
        subprocess.run(["nft", "flush", "ruleset"], check=True)

    def edit(self):
        """Two rolling restarts bring in the first rules with some limits tightened, and maybe more rules."""
        text = open(f"{HERE}/rules.toml").read()
        for old, new in random.sample(TIGHTER, random.randrange(len(TIGHTER))):
            text = text.replace(old, new)
        text += open(f"{HERE}/crossed.toml").read() * (random.random() < 0.3)
        file = open(f"{self.dir}/cluster.toml").read()
        old, new = file.split('rules = "')[1].split('"')[0], f"rules-{now()}.toml"
        open(f"{self.dir}/{new}", "w").write(text)
        for line in (f'"{old}"\nnext_rules = "{new}"', f'"{new}"'):
            open(f"{self.dir}/cluster.toml", "w").write(file.replace(f'"{old}"', line))
            self.command("check")
            for n in random.sample(range(self.args.nodes), self.args.nodes):
                self.stop(n, random.choice([9, 15]))
                self.start(n)
                self.ready()
                time.sleep(random.uniform(0, 0.5))
                random.random() < 0.3 and self.fault(random.choice(["pause", "loss", "link"]))

    def fault(self, name):
        n, m = random.sample(range(self.args.nodes), 2)
        ports, since = [f"{20000 + 3 * k}-{20002 + 3 * k}" for k in (n, m)], now()
        span = random.choice([0.05, 0.2, 0.5, 1.5]) * self.args.stretch
        if name in ("kill", "term", "wipe", "reboot"):
            self.stop(n, 15 if name == "term" else 9)
            name == "wipe" and shutil.rmtree(f"{self.dir}/data/node-{n}")
            name == "reboot" and self.boot(n)
            time.sleep(span)
            self.start(n)
        elif name == "edit":
            self.edit()
        elif name in ("blackout", "power", "two"):
            down = [n, m] if name == "two" else list(self.nodes)
            for k in down:
                self.nodes[k].send_signal(signal.SIGSTOP)
            for k in down:
                self.stop(k)
                name == "power" and self.boot(k)
            time.sleep(span)
            for k in down:
                self.start(k)
        elif name in ("pause", "stutter"):
            for _ in range(1 if name == "pause" else 12):
                node = self.nodes[random.choice(list(self.nodes))]
                node.send_signal(signal.SIGSTOP)
                time.sleep(span if name == "pause" else random.uniform(0.005, 0.15))
                node.send_signal(signal.SIGCONT)
                time.sleep(random.uniform(0, 0.05))
        else:
            rules = dict(
                cut=[f"udp sport {ports[0]} drop", f"udp dport {ports[0]} drop"],
                mute=[f"udp sport {ports[0]} drop"],
                deaf=[f"udp dport {ports[0]} drop"],
                link=[f"udp sport {ports[0]} udp dport {ports[1]} drop"],
                loss=[f"ip protocol udp numgen random mod 100 < {random.choice([5, 20, 40])} drop"],
            )
            self.filter(rules[name], span + 0.2)
        self.ready()
        self.faults.append((name, n, since, now()))
        time.sleep(2.5 if name == "wipe" else random.uniform(0, 0.6))

    def run(self):
        for n in range(self.args.nodes):
            self.start(n)
        self.ready()
        end = time.time() + self.args.seconds
        load = threading.Thread(target=self.load, args=(end,), daemon=True)
        load.start()
        while time.time() < end and self.args.faults != "none":
            self.fault(random.choice(self.args.faults.split(",")))
        load.join()
        size, quiet = -1, time.time()
        while time.time() < quiet + 2 + max(self.mix["withins"]) / 1000:
            assert time.time() < end + 90, f"it never comes to rest; see {self.dir}"
            time.sleep(0.3)
            if size != (size := sum(map(os.path.getsize, glob.glob(f"{self.dir}/trace/*")))):
                quiet = time.time()
        post = self.sender()
        asked = {a: post(dict(ask=a, kind="where", within_ms=8000)) for a in self.cranes + self.planners}
        while not all(it["results"] for it in asked.values()):
            time.sleep(0.05)
        ends = {
            a: it["results"][0].get("answer", {}).get("message", it["results"]) for a, it in asked.items()
        }
        self.faults += [("DIED", n, now(), now()) for n, it in self.nodes.items() if it.poll() is not None]
        record = dict(sends=self.sends, faults=self.faults, ends=ends, end=now())
        json.dump(record, open(f"{self.dir}/record.json", "w"))


def main(make=World, judge=check.main):
    if "LEDGERS_INSIDE" not in os.environ:
        os.environ["LEDGERS_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run("ip link set lo up".split(), check=True)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--faults", default="kill,term,pause,stutter,cut,mute,deaf,link,loss,two,reboot,wipe")
    parser.add_argument("--lab", default="target/release/ledgers-lab")
    parser.add_argument("--upgrade-from", help="for records/ledgers.py: the lab of 0.5.0, for ten faults")
    parser.add_argument("--set", action="append", default=[])
    for name, default in dict(seconds=30, rate=150, nodes=3, cranes=6, stretch=1).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    world = make(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        world.run()
    finally:
        for process in [*world.nodes.values(), *world.others]:
            process.kill()
            process.wait()
        shutil.rmtree(f"{world.dir}/data", ignore_errors=True)
    print("==", *sys.argv[1:], world.dir)
    failed = judge(world.dir)
    failed or shutil.rmtree(world.dir)
    sys.exit(int(failed))


if __name__ == "__main__":
    main()
