#!/usr/bin/env python3
"""The load of `ledgers/load/run.py`, with its options, and with more faults and checks.

restore    Backs all nodes up under load, runs on through other faults, and puts the backup back, once or twice.
           One node may have no copy. The record keeps only the history that goes on.
old_disk   One node gets any earlier copy of its directory, also one from a history that a restore gave up.
copy       Takes such a copy.
flip       Damages one node's files.
stop_all   A planned stop of every node.
handover   Drains a node, or moves a shard to it.
overlap    One node is killed or paused while packets are lost or a link is cut.
"""

import glob
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "ledgers/load"))
import check

import run
from run import now

MEANWHILE = "kill term pause cut link loss two copy".split()
CAUGHT_UP = 2.5


class World(run.World):
    def __init__(self, args):
        super().__init__(args)
        self.copies, self.posts, self.clients, self.lock = {}, {}, 0, threading.Lock()
        self.is_loading, self.is_paused = False, False
        os.mkdir(f"{self.dir}/given-up")

    def sender(self):
        """One that is started again after each restore."""
        if threading.current_thread() is threading.main_thread():
            return super().sender()
        self.clients += 1
        number, connect = self.clients, super().sender

        def post(request, **record):
            with self.lock:
                if number not in self.posts:
                    self.posts[number] = connect(), self.others[-1], []
                send, _, sent = self.posts[number]
                sent.append(send(request, **record))
                return sent[-1]

        return post

    def end_clients(self, **marks):
        for _, process, sent in self.posts.values():
            process.kill()
            process.wait()
            for record in sent:
                # Older ones must have had their outcomes.
                record.update(marks, killed=record["at"] + (record["within"] + 6000) * check.MS > now())
        self.posts.clear()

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

    def restore(self):
        everyone, since = range(self.args.nodes), now()
        self.stop_all()
        with self.lock:
            self.end_clients()
            backup, kept = [self.save(n) for n in everyone], {*os.listdir(f"{self.dir}/trace")}
            self.start_all()
        for _ in range(random.choice([1, 1, 2])):
            self.ready()
            time.sleep(random.uniform(0, 1.5))
            for name in random.sample(MEANWHILE, random.randrange(3)):
                self.fault(name)
            self.stop_all()
            with self.lock:
                self.end_clients(given_up=True)
                for name in {*os.listdir(f"{self.dir}/trace")} - kept:
                    os.rename(f"{self.dir}/trace/{name}", f"{self.dir}/given-up/{name}")
                empty = random.choice([None, random.choice(everyone)])
                for n in everyone:
                    self.save(n)
                    self.put(n, {} if n == empty else backup[n])
                if random.random() < 0.2 and "power" in self.args.faults:
                    self.faults.append(("power", 0, since, now()))
                    for n in everyone:
                        self.boot(n)
                self.start_all()

    def upgrade(self):
        self.stop_all()
        with self.lock:
            self.end_clients()
            self.lab, self.args.upgrade_from = os.path.abspath(self.args.lab), None
            Path(f"{self.dir}/rules.toml").write_text(self.rules)
            self.command("check")
            self.faults.append(("upgrade", 0, now(), now()))
            self.start_all()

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

    def fault(self, name):
        if self.args.upgrade_from and len(self.faults) >= 10:
            name = "upgrading"
        elif self.args.upgrade_from and name == "edit":  # 0.5.0 would refuse the edited file's `stops`.
            name = "stop_all"
        if name in ("old_disk", "flip", "wipe"):
            self.await_seats()
        n, since = random.randrange(self.args.nodes), now()
        if os.environ.get("VERBOSE"):
            print(f"{since / check.MS:.0f}", name, n, flush=True)
        if name == "restore":
            self.restore()
        elif name == "upgrading":
            self.upgrade()
        elif name == "stop_all":
            self.stop_all()
            self.start_all()
        elif name in ("copy", "old_disk", "flip"):
            self.stop(n, random.choice([9, 15]))
            if name == "copy":
                self.save(n)
            elif name == "old_disk":
                self.put(n, random.choice(self.copies.get(n, [{}])))
            else:
                files = [p for p in self.data(n).glob("*/*") if p.stat().st_size]
                for path in random.sample(files, min(len(files), random.choice([1, 3, 20]))):
                    with path.open("r+b") as file:
                        file.seek(random.randrange(min(path.stat().st_size, 200_000)))
                        file.write(random.randbytes(8))
            self.start(n)
        elif name == "handover":
            actor = random.choice(self.cranes + self.planners)
            drain = [["drain", f"node-{n}"], ["undrain", f"node-{n}"]]
            for order in random.choice([drain, [["move", actor, "--to", f"node-{n}"]]]):
                subprocess.run([self.lab, *order, "--timeout", "5"], cwd=self.dir, capture_output=True)
        elif name == "overlap":
            other = threading.Thread(target=super().fault, args=(random.choice(["kill", "pause", "term"]),))
            ports = f"{20000 + 3 * n}-{20002 + 3 * n}"
            rule = random.choice([f"udp sport {ports}", f"udp dport {ports}", "ip protocol udp"])
            other.start()
            self.filter([f"{rule} numgen random mod 100 < {random.choice([10, 30, 99])} drop"], 1)
            other.join()
        else:
            return super().fault(name)
        self.ready()
        self.faults.append((name, n, since, now()))
        time.sleep(CAUGHT_UP if name in ("restore", "old_disk", "flip") else random.uniform(0, 0.6))

    def ready(self):
        while len(self.nodes) < self.args.nodes:  # Another fault is under way.
            time.sleep(0.05)
        try:
            super().ready()
        except AssertionError:
            print(self.faults[-5:], flush=True)
            subprocess.run([self.lab, "status"], cwd=self.dir)
            raise


class Judge(check.Judge):
    def __init__(self, path):
        lines = (it for file in glob.glob(f"{path}/given-up/*") for it in open(file) if it.endswith("\n"))
        self.given_up = {turn["run"] for turn in map(json.loads, lines)}
        super().__init__(path)
        sends = self.record["sends"]
        self.record["sends"] = [a for a in sends if not a.get("given_up")]
        self.figures["restores"] = sum(fault[0] == "restore" for fault in self.record["faults"])
        for a in sends:
            for to in a["to"] if a.get("given_up") else []:
                self.need("given_up_send_ran", not self.got.get((a["id"], to)), a)

    def chain(self, at):
        run = at
        while run:
            assert run not in self.given_up, f"FAILED given_up_turn_returns: {run}"
            run = self.runs[run]["prev"]
        return super().chain(at)

    def messages(self):
        super().messages()
        sent = {a["id"]: a for a in self.record["sends"]} | self.acts
        for turn in self.turns:
            a = sent.get(turn["id"])
            if a and "to" in a:
                kinds = dict(zip(a["to"], a.get("kinds") or [a["kind"]] * len(a["to"])))
                self.need("misdelivered", kinds.get(turn["actor"]) == turn["kind"], a, turn)
                sender = a["turn"]["actor"] if "turn" in a else "client"
                self.need("false_sender", turn["from"] == sender, a, turn)
            elif a:
                self.need("misdelivered", (a["turn"]["actor"], a["kind"]) == (turn["actor"], turn["kind"]), a)
            elif turn["id"] and not turn["by"]:
                self.need("never_sent", False, turn)


if __name__ == "__main__":
    run.main(World, lambda path: check.main(path, make=Judge))
