"""The faults of run.py. Each takes a node and a time, and undoes itself before it returns."""

import os
import random
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from profiles import TIGHTER
from world import HERE, World, now

MEANWHILE = "kill term pause cut link loss two copy".split()
BAD_DISKS = {"old_disk", "flip", "wipe"}
CAUGHT_UP_S = 2.5


def ports(n):
    return f"{20000 + 3 * n}-{20002 + 3 * n}"


def shell(*lines):
    for line in lines:
        subprocess.run(line.split(), check=True, stdout=subprocess.DEVNULL)


def tightened_rules():
    text = open(f"{HERE}/rules.toml").read()
    for old, new in random.sample(TIGHTER, random.randrange(len(TIGHTER))):
        text = text.replace(old, new)
    text += open(f"{HERE}/crossed.toml").read() * (random.random() < 0.3)
    return text


@contextmanager
def filtered(*rules, hook="input"):
    table = f"table ip w {{ chain c {{ type filter hook {hook} priority 0\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    yield
    shell("nft flush ruleset")


class Faults(World):
    is_nested = False

    def fault(self, name):
        if self.args.upgrade_from and len(self.faults) >= 10 and not self.is_nested:
            name = "upgrading"
        elif self.args.upgrade_from and name == "backup":
            name = "restore"
        if name == "calm":
            return time.sleep(4)
        if name in BAD_DISKS:
            self.await_seats()
        n, since = random.randrange(self.args.nodes), now()
        was_nested, self.is_nested = self.is_nested, True
        getattr(self, name)(n, random.choice([0.05, 0.2, 0.5, 1.5]) * self.args.stretch)
        self.is_nested = was_nested
        self.ready()
        if name in ("restore", "backup"):
            self.reopen()
        self.faults.append((name, n, since, now()))
        time.sleep(CAUGHT_UP_S if name in {"restore", "backup", *BAD_DISKS} else random.uniform(0, 0.6))

    def reopen(self):
        """The operator comes late, and releases the interlock. Its holders are right, since all went back together."""
        time.sleep(random.uniform(0.5, 2))
        self.order("release", "all/interlock").wait()

    def other(self, n):
        return random.choice([it for it in range(self.args.nodes) if it != n])

    def down(self, nodes, span, meanwhile=lambda n: None):
        for n in nodes:
            self.nodes[n].send_signal(signal.SIGSTOP)
        for n in nodes:
            self.stop(n)
            meanwhile(n)
        time.sleep(span)
        for n in nodes:
            self.start(n)

    def drop(self, span, *matches):
        with filtered(*(f"{it} drop" for it in matches)):
            time.sleep(span + 0.2)

    def order(self, *words):
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return subprocess.Popen([self.lab, *words, "--timeout", "5"], cwd=self.dir, **quiet)

    def kill(self, n, span):
        self.down([n], span)

    def term(self, n, span):
        self.stop(n, 15)
        time.sleep(span)
        self.start(n)

    def wipe(self, n, span):
        self.down([n], span, lambda n: shutil.rmtree(self.data(n)))

    def reboot(self, n, span):
        self.down([n], span, self.boot)

    def two(self, n, span):
        self.down([n, self.other(n)], span)

    def blackout(self, _, span):
        self.down([*self.nodes], span)

    def power(self, _, span):
        self.down([*self.nodes], span, self.boot)

    def full_stop(self, *_):
        self.stop_all()
        self.start_all()

    def pause(self, n, span):
        self.nodes[n].send_signal(signal.SIGSTOP)
        time.sleep(span)
        self.nodes[n].send_signal(signal.SIGCONT)

    def stutter(self, *_):
        for _ in range(12):
            self.pause(random.randrange(self.args.nodes), random.uniform(0.005, 0.15))
            time.sleep(random.uniform(0, 0.05))

    def cut(self, n, span):
        self.drop(span, f"udp sport {ports(n)}", f"udp dport {ports(n)}")

    def mute(self, n, span):
        self.drop(span, f"udp sport {ports(n)}")

    def deaf(self, n, span):
        self.drop(span, f"udp dport {ports(n)}")

    def link(self, n, span):
        self.drop(span, f"udp sport {ports(n)} udp dport {ports(self.other(n))}")

    def loss(self, _, span):
        self.drop(span, f"ip protocol udp numgen random mod 100 < {random.choice([5, 20, 40])}")

    def overlap(self, n, span):
        """A node is killed or paused while packets are lost."""
        match = random.choice([f"udp sport {ports(n)}", f"udp dport {ports(n)}", "ip protocol udp"])
        with filtered(f"{match} numgen random mod 100 < {random.choice([10, 30, 99])} drop"):
            random.choice([self.kill, self.pause, self.term])(random.randrange(self.args.nodes), span)
            time.sleep(max(0, 1 - span))

    def narrow(self, n, span):
        """What one node sends, or several together, passes a link that is too short. Maybe a node fails meanwhile."""
        behind, kbit = (
            random.sample(range(self.args.nodes), random.randint(1, 3)),
            random.choice([500, 3000, 15000]),
        )
        shell(
            "tc qdisc add dev lo root handle 1: htb",
            f"tc class add dev lo parent 1: classid 1:1 htb rate {kbit}kbit burst 3k cburst 3k quantum 1500",
            f"tc qdisc add dev lo parent 1:1 bfifo limit {max(66_000, kbit * random.choice([10, 200, 1500]) // 8)}",
        )
        with filtered(*(f"udp sport {ports(it)} meta priority set 1:1" for it in behind), hook="postrouting"):
            time.sleep(random.uniform(0.5, 2))
            random.choice([self.kill, self.pause, lambda *_: None])(n, span)
            time.sleep(random.uniform(0, 1))
        shell("tc qdisc del dev lo root")

    def starve(self, *_):
        """All nodes share one core."""
        cores = sorted(os.sched_getaffinity(0))
        for allowed, seconds in ([random.choice(cores)], random.uniform(1, 3)), (cores, 0):
            for node in self.nodes.values():
                pin = ["taskset", "-acp", ",".join(map(str, allowed)), str(node.pid)]
                subprocess.run(pin, capture_output=True)  # It fails if a thread ends meanwhile.
            time.sleep(seconds)

    def handover(self, n, _):
        """Drains a node, or moves a shard to it."""
        drain = [["drain", f"node-{n}"], ["undrain", f"node-{n}"]]
        move = ["move", random.choice(self.cranes + self.planners), "--to", f"node-{n}"]
        for words in random.choice([drain, [move]]):
            self.order(*words).wait()

    def fail_another(self, n, span):
        random.choice([self.kill, self.kill, self.reboot, self.pause, self.cut])(self.other(n), span)

    def second(self, n, span):
        """A node fails while spares copy the shards of one that has died, or as those move back."""
        self.stop(n)
        time.sleep(random.uniform(0.5, 4.5))
        self.fail_another(n, span)
        time.sleep(random.uniform(0, 1))
        self.start(n)
        if random.random() < 0.5:
            time.sleep(random.uniform(1.5, 3))
            self.fail_another(n, span)

    def broken_drain(self, n, span):
        """Any node fails, or all do, while the shards of a drained one are copied."""
        for word in "drain", "undrain":
            order = self.order(word, f"node-{n}")
            time.sleep(random.uniform(0, 1.5))
            random.choice([self.fail_another, self.fail_another, self.kill, self.blackout])(n, span)
            order.wait()
            self.ready()
        self.order("undrain", f"node-{n}").wait()

    def copy(self, n, _):
        self.stop(n, random.choice([9, 15]))
        self.save(n)
        self.start(n)

    def old_disk(self, n, _):
        """Any earlier copy of its directory, also one from a history that a restore gave up."""
        self.stop(n, random.choice([9, 15]))
        self.put(n, random.choice(self.copies.get(n, [{}])))
        self.start(n)

    def flip(self, n, _):
        self.stop(n, random.choice([9, 15]))
        files = [p for p in self.data(n).glob("*/*") if p.is_file() and p.stat().st_size]
        for path in random.sample(files, min(len(files), random.choice([1, 3, 20]))):
            with path.open("r+b") as file:
                file.seek(random.randrange(min(path.stat().st_size, 200_000)))
                file.write(random.randbytes(8))
        self.start(n)

    def edit(self, *_):
        """Two steps, each with a rolling restart, bring in the first rules with some limits tightened, and maybe more rules."""
        text = tightened_rules()
        file = open(f"{self.dir}/cluster.toml").read()
        old, new = file.split('rules = "')[1].split('"')[0], f"rules-{now()}.toml"
        open(f"{self.dir}/{new}", "w").write(text)
        for line in (f'"{old}"\nnext_rules = "{new}"', f'"{new}"'):
            open(f"{self.dir}/cluster.toml", "w").write(file.replace(f'"{old}"', line))
            self.ready()
            self.command("apply")
            for n in random.sample(range(self.args.nodes), self.args.nodes):
                self.stop(n, random.choice([9, 15]))
                self.start(n)
                self.ready()
                time.sleep(random.uniform(0, 0.5))
                random.random() < 0.3 and self.fault(random.choice(["pause", "loss", "link"]))

    def change_layout(self, n, span, *words):
        """A node fails during the command, which may be killed too. It must then succeed when it is run again."""
        first = self.order(*words)
        time.sleep(random.uniform(0, random.choice([0.1, 1, 2])))
        if random.random() < 0.4:
            first.kill()
        random.choice([self.kill, self.pause, self.cut, self.two, self.blackout, lambda *_: None])(n, span)
        first.wait()
        self.ready()
        again = subprocess.run(
            [self.lab, *words, "--timeout", "30"], cwd=self.dir, capture_output=True, text=True
        )
        if again.returncode:
            self.troubles.append(("layout_unchanged", f"{words}: {(again.stdout + again.stderr)[-500:]}"))
        return again.returncode == 0

    def apply(self, n, span):
        """As `edit`, but under a fault, and the nodes' own files stay as they were. Do not mix the two."""
        Path(self.dir, "applied-rules.toml").write_text(tightened_rules())
        file = Path(self.dir, "cluster.toml").read_text()
        Path(self.dir, "applied.toml").write_text(file.replace('"rules.toml"', '"applied-rules.toml"'))
        self.change_layout(n, span, "apply", "-c", "applied.toml")

    def revoke(self, n, span):
        """A revoked key stays so through every later fault and restore."""
        self.command("key", "issue", name := f"key-{now()}", "--any-target")
        if self.is_heard(name) and self.change_layout(
            n, span, "key", "revoke", name, "--key", "keys/operator.key"
        ):
            self.revoked.append(name)
            self.try_revoked_keys()

    def seeds(self, n, span):
        """From now on this node starts with no cluster file, unless another does."""
        self.seeded = self.seeded or {n}
        self.kill(n, span)

    def restore(self, *_):
        """Backs all nodes up, runs on, and puts the backup back. The record keeps only the history that goes on."""
        everyone, since = range(self.args.nodes), now()
        self.stop_all()
        with self.lock:
            self.end_clients()
            copied = now()
            backup, kept = [self.save(n) for n in everyone], {*os.listdir(f"{self.dir}/trace")}
            self.start_all()
        for _ in range(random.choice([1, 1, 2])):
            self.ready()
            time.sleep(random.uniform(0, 1.5))
            for name in random.sample(MEANWHILE, random.randrange(3)):
                self.fault(name)
            self.stop_all()
            with self.lock:
                self.end_clients()
                for send in (it for it in self.sends + self.tries if it["at"] > copied):
                    send["given_up"] = True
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

    def backup(self, n: int, span: float) -> None:
        """Takes a backup while a node fails, runs on, and restores it over whatever the disks then have."""
        Path(self.dir, "backup").unlink(missing_ok=True)
        since, words = now(), [self.lab, "backup", "backup"]
        command = subprocess.Popen(words, cwd=self.dir, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        with ThreadPoolExecutor() as pool:
            ended = pool.submit(lambda: (command.communicate()[1], now()))
            time.sleep(random.choice([0.02, 0.05, 0.3]) * random.random())
            random.choice([self.kill, self.pause, self.cut, self.link, self.loss, lambda *_: None])(n, span)
        said, ended = ended.result()
        if command.returncode:
            return self.troubles.append(("no_backup", said.decode()[-500:]))
        self.ready()
        for name in random.sample(MEANWHILE, random.randrange(3)):
            self.fault(name)
        self.stop_all()
        with self.lock:
            self.end_clients()
            self.try_damaged_backup()
            left_out = random.choice([None, None, n])
            self.restore_all_but(left_out)
            self.cuts.append((since, ended, now()))
            self.faults.append(("power", 0, since, now()))  # Nobody knows the time across a restore.
            self.start_all()
        if left_out is not None:
            self.replace_left_out(left_out)

    def try_damaged_backup(self) -> None:
        """It must be refused, and change nothing."""
        content = bytearray(Path(self.dir, "backup").read_bytes())
        at = random.randrange(len(content))
        content[at:] = random.choice([b"", bytes([content[at] ^ 1]) + content[at + 1 :]])
        Path(self.dir, "damaged").write_bytes(content)
        before = [self.save(n) for n in range(self.args.nodes)]
        done = subprocess.run([self.lab, "restore", "damaged"], cwd=self.dir, capture_output=True)
        if done.returncode != 1 or before != [self.save(n) for n in range(self.args.nodes)]:
            self.troubles.append(("damaged_backup_taken", f"at {at}: {done}"))

    def restore_all_but(self, left_out: int | None) -> None:
        nodes = [n for n in range(self.args.nodes) if n != left_out]
        for n in random.sample(nodes, random.choice([0, 1, len(nodes)])):
            shutil.rmtree(self.data(n))
        if left_out is None:
            self.command("restore", "backup")
        else:
            identity = str(int(time.time()))
            for n in nodes:
                self.command("restore", "backup", "--node", f"node-{n}", "--id", identity)
        self.copies.clear()  # A node that is given a disk from before the restore stops.
        for old in Path(self.dir).glob("data/*/before-restore-*"):
            shutil.rmtree(old)

    def replace_left_out(self, n: int) -> None:
        """It must stop by itself, and an empty directory must then do."""
        try:
            self.nodes[n].wait(20)
        except subprocess.TimeoutExpired:
            self.troubles.append(("left_out_node_runs", n))
            self.nodes[n].kill()
        self.nodes.pop(n).wait()
        shutil.rmtree(self.data(n))
        self.start(n)

    def upgrading(self, *_):
        self.stop_all()
        with self.lock:
            self.end_clients()
            self.lab, self.args.upgrade_from = os.path.abspath(self.args.lab), None
            self.command("check")
            self.faults.append(("upgrade", 0, now(), now()))
            self.start_all()
