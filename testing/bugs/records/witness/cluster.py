"""Seven nodes and their clients, in a nameless network namespace that ends with this process."""

import ctypes
import fcntl
import itertools
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

HERE = Path(__file__).resolve().parent
NODES = [f"node-{n}" for n in range(7)]  # The last has no actors of its own.
CLIENTS = ["client-0", "client-1", "flood", "probe-a", "probe-b", "gate-a", "gate-b"]
PORTS = {name: (23000 + 3 * n, 23002 + 3 * n) for n, name in enumerate(NODES)}
PORTS |= {name: (23100 + 50 * n, 23149 + 50 * n) for n, name in enumerate(CLIENTS)}
ADDRESS = "10.9.0.1"  # On this namespace's loopback device.
now = time.monotonic_ns


def shell(*lines):
    for line in lines:
        subprocess.run(line.split(), check=True)


def build():
    """Builds against the checkout that is the working directory, with its versions of every crate."""
    if program := os.environ.get("WITNESS_PROGRAM"):
        return Path(program)
    built = subprocess.run([HERE / "../../build", "record"], stdout=subprocess.PIPE, text=True)
    if built.returncode:
        give_up("the build failed")
    return Path(built.stdout.strip())


def give_up(why):
    print("could not run:", why, file=sys.stderr)
    sys.exit(2)


def cores_for(name):
    """Nodes take real-time priority, so clients get two cores of their own where there are six."""
    cores = sorted(os.sched_getaffinity(0))
    return cores if len(cores) < 6 else cores[2:] if name in NODES else cores[:2]


class Cluster:
    def __init__(self, name, replace_after="5s", rules=None, settings=(), old_program=None):
        """`settings` are lines of the cluster file, such as `tick = "1ms"`. An `old_program` runs until `upgrade`."""
        self.built = Path(tempfile.mkdtemp(prefix="witness-"), "built")  # A later build must not change it.
        shutil.copy(build(), self.built)
        self.program = self.built.with_name("witness")
        shutil.copy(old_program or self.built, self.program)
        if ctypes.CDLL(None).unshare(0x40000000) != 0:  # CLONE_NEWNET
            give_up("a network namespace is needed: run as root")
        shell("ip link set lo up", f"ip address add {ADDRESS}/32 dev lo")
        self.is_founded = False
        self.dir = Path(tempfile.mkdtemp(prefix=f"witness-{name}-", dir="/dev/shm"))
        (self.dir / "records").mkdir()
        self.numbers, self.running, self.rules, self.lock = itertools.count(1), {}, [], threading.Lock()
        self.boots, self.mix, self.device = {}, "basic", None
        self.down, self.catching_up, self.is_order_due = set(), set(), False
        self.use_ports(23500, 23999)
        self.command("init", "--port", "23000")
        rules = rules or (HERE / "rules.toml").read_text()
        self.is_old = bool(old_program)
        (self.dir / "rules.toml").write_text(rules)
        nodes = [f'[[node]]\nname = "{n}"\naddress = "{ADDRESS}:{PORTS[n][0]}"\n' for n in NODES]
        top = "".join(f"{line}\n" for line in settings if line.startswith(("mtu", "placement")))
        settings = "\n".join(line for line in settings if line not in top)
        (self.dir / "cluster.toml").write_text(
            f'{top}rules = "rules.toml"\n[settings]\nreplace_after = "{replace_after}"\n{settings}\n{"".join(nodes[:-1])}'
            '[[actors]]\ntype = "crane"\ncount = 12\nequipment = true\nsets = ["cranes"]\n'
            '[[actors]]\ntype = "account"\ncount = 48\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'
            '[[set]]\nname = "east"\nmembers = ["crane"]\nmay_join = ["crane"]\n'
            f'[[set]]\nname = "west"\nmembers = []\nmay_join = ["crane"]\nkept_by = ["crane/0"]\n{nodes[-1]}'
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.running):
            self.stop(name)
        shutil.rmtree(self.program.parent)

    def note(self, what, **fields):
        with (self.dir / "records/runner.jsonl").open("a") as file:
            file.write(json.dumps({"is": what, "at": now(), **fields}) + "\n")

    def expect(self, holds, check, text):
        if not holds:
            self.note("trouble", check=check, text=text)

    def use_ports(self, low, high):
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{low} {high}")  # This namespace's own.

    def command(self, *args):
        done = subprocess.run([self.program, *args], cwd=self.dir, capture_output=True, text=True, timeout=90)
        return done.returncode, done.stdout + done.stderr

    def launch(self, name, *args, **pipes):
        number = next(self.numbers)
        self.note("process", name=name, number=number)
        with (self.dir / f"{name}.log").open("a") as log:
            env = os.environ | {"WITNESS_PROCESS": str(number)}
            pipes = {"stdout": log, "stderr": log} | pipes
            command = ["taskset", "-c", ",".join(map(str, cores_for(name))), self.program, *args]
            if name in self.boots:  # Its own clock, which is not the one of the records.
                command = ["unshare", "--time", "--boottime", str(self.boots[name]), *command]
            self.running[name] = subprocess.Popen(command, cwd=self.dir, env=env, text=True, **pipes)
        self.running[name].number = number

    def start(self, *nodes):
        self.catching_up |= self.down
        if len(self.catching_up) > 1:
            self.is_order_due = True
            self.note("may_hold")
        if self.down == {*NODES} and not self.is_old:
            self.note("all_start")
        self.down -= {*nodes}
        for node in nodes:
            self.launch(node, "node", node)
        if not self.is_old and not self.down and not self.is_founded:
            code, text = self.command("found")
            self.expect(not code, "recovery", f"found: {text}")
            self.is_founded = True

    def release_restart(self):
        """The operator's order after nodes were down together. 0.7.0 has no such order, and needs none."""
        self.is_order_due, since = False, now()
        if not self.is_old:
            code, text = self.command("release", "restart", "--timeout", "40")
            self.expect(not code, "recovery", f"release restart: {text}")
        self.note("order", since=since)

    def reboot(self, *nodes):
        """Of nodes that are not running. To them it is another boot of the host, with another clock."""
        self.boots |= {node: next(self.numbers) * 7919 % 100_003 for node in nodes}

    def upgrade(self):
        """Of nodes and clients that are not running, by the steps in CHANGELOG.md."""
        self.program.unlink()  # The wire may still run it.
        shutil.copy(self.built, self.program)
        code, text = self.command("check")
        self.expect(not code, "recovery", text)
        self.is_old = False

    def follow_history(self):
        self.launch("history", "history", "--follow", "--append", "history.jsonl")

    def wire(self, delay_us=0, jitter_us=0, repeats_in_1000=0):
        """From now on every packet is delayed, and so reordered, and some come twice."""
        with self.lock:
            (self.dir / "wire").write_text(f"{delay_us} {jitter_us} {repeats_in_1000}")
            if self.device:
                return
            self.device = os.open("/dev/net/tun", os.O_RDWR)
            fcntl.ioctl(
                self.device, 0x400454CA, struct.pack("16sH22x", b"wire", 0x1001)
            )  # TUNSETIFF, a bare TUN
            for setting, value in [
                ("wire/accept_local", "1"),
                ("wire/rp_filter", "0"),
                ("all/rp_filter", "0"),
            ]:
                Path("/proc/sys/net/ipv4/conf", setting).write_text(value)  # This namespace's own.
            self.launch("wire", "wire", stdin=self.device)
            shell(
                f"chrt --all-tasks --fifo --pid 4 {self.running['wire'].pid}",
                "ip link set wire txqueuelen 20000 up",
            )
            shell(
                f"ip route add default dev wire src {ADDRESS} table 100", "ip rule add pref 20 lookup local"
            )
            shell(f"ip rule add pref 10 iif lo to {ADDRESS} ipproto udp lookup 100", "ip rule del pref 0")

    def start_client(self, name, seed=0, rate=0):
        """Its ports come from a range of its own, so that a cut can name it."""
        with self.lock:
            self.use_ports(*PORTS[name])
            self.launch(
                name, "client", str(seed), str(rate), self.mix, stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            patience = time.monotonic() + 10
            while self.ports_bound(name) < 3:
                if time.monotonic() > patience:
                    give_up(f"{name} did not bind its three ports: see {self.dir}")
                time.sleep(0.005)
            self.use_ports(23500, 23999)
        self.running[name].stdout.readline()
        for hoist in range(int(name[-1]), 12, 2) if name.startswith("client") else []:
            self.attach(name, hoist)

    def ports_bound(self, name):
        (low, high), process = PORTS[name], Path(f"/proc/{self.running[name].pid}")
        sockets = [line.split() for line in (process / "net/udp").read_text().splitlines()[1:]]
        held = set()
        for fd in (process / "fd").iterdir():
            with suppress(FileNotFoundError):
                held.add(os.readlink(fd))
        return sum(low <= int(s[1][-4:], 16) <= high and f"socket:[{s[9]}]" in held for s in sockets)

    def attach(self, client, hoist, busy_ms=0):
        self.note("attach", to=f"hoist/{hoist}", process=self.running[client].number)
        self.tell(client, {"attach": [f"hoist/{hoist}", busy_ms]})

    def tell(self, client, line):
        print(json.dumps(line), file=self.running[client].stdin, flush=True)

    def send(self, client, sender, times=1, **fields):
        self.tell(client, {"send": [sender, order(**fields), times]})

    def finish(self, *clients):
        """Lets their sends settle."""
        for name in clients:
            self.note("closing", number=self.running[name].number)
            self.running[name].stdin.close()
        for name in clients:
            try:
                self.running[name].wait(75)
            except subprocess.TimeoutExpired:
                self.note("trouble", check="silent_loss", text=f"{name} still waits for outcomes")
            self.running[name].kill()
            self.note("left", number=self.running[name].number)
            self.running.pop(name).wait()

    def stop(self, *names, signal=9):
        for name in names:
            if (code := self.running[name].poll()) is not None:
                self.note("trouble", check="recovery", text=f"{name} had exited by itself, with {code}")
            self.note("ended", number=self.running[name].number)
            self.running[name].send_signal(signal)
        for name in names:
            self.running.pop(name).wait()
        self.down |= {*names} & {*NODES}

    @contextmanager
    def frozen(self, name):
        process, start = self.running[name], now()
        process.send_signal(SIGSTOP)
        # Its threads run on until one of them gets a core for the signal.
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            yield
        finally:
            process.send_signal(SIGCONT)
            self.note("paused", number=process.number, since=start)

    def data(self, node):
        return self.dir / "data" / node

    def save(self, node):
        """Of a node that is not running."""
        return {
            p.relative_to(self.data(node)): p.read_bytes() for p in self.data(node).rglob("*") if p.is_file()
        }

    def restore(self, node, files):
        shutil.rmtree(self.data(node))
        for path, content in files.items():
            (self.data(node) / path).parent.mkdir(parents=True, exist_ok=True)
            (self.data(node) / path).write_bytes(content)

    @contextmanager
    def cut(self, links, percent=100):
        """Drops what goes from the first of each pair to the second."""
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        rules = [
            "udp sport {}-{} udp dport {}-{} {} drop".format(*PORTS[a], *PORTS[b], chance) for a, b in links
        ]
        self.filter(self.rules.append, rules)
        try:
            yield
        finally:
            self.filter(self.rules.remove, rules)

    def filter(self, change, rules):
        with self.lock:
            change(rules)
            body = "\n".join(itertools.chain(*self.rules))
            table = f"table ip w {{ chain cuts {{ type filter hook input priority 0\n{body}\n}}\n}}"
            subprocess.run(["nft", "-f", "-"], input=f"flush ruleset\n{table}\n", text=True, check=True)

    def healthy(self, seconds=40):
        """Waits until all nodes and shards are well, and gives each shard's leader and members. A failed stop
        keeps `status` itself unhappy for a minute."""
        patience = time.monotonic() + seconds
        while time.monotonic() < patience:
            with suppress(ValueError):
                status = json.JSONDecoder().raw_decode(self.command("status", "--json")[1])[0]
                ready = all(node["state"] == "ready" for node in status["nodes"])
                if ready and all(shard["leader"] and not shard["trouble"] for shard in status["shards"]):
                    self.catching_up.clear()
                    return [(shard["leader"], sorted(shard["members"])) for shard in status["shards"]]
            time.sleep(0.1)
        self.note("trouble", check="recovery", text=self.command("status")[1][:2000])

    def dump(self):
        lines = (line for line in self.command("dump")[1].splitlines() if line.startswith("{"))
        return {state["actor"]: state for state in map(json.loads, lines)}

    def conclude(self):
        """Reads every actor's state, and reads it again after a planned full stop, until that changes nothing."""
        if self.is_order_due:
            self.release_restart()
        self.finish(*[name for name in CLIENTS if name in self.running])
        states = None
        for _ in range(70):  # Until timers and the actors' own sends have run out.
            time.sleep(2.5 if states is None else 1)
            if states == (states := self.dump()):
                break
        nodes, rest = [name for name in NODES if name in self.running], now()
        for left in reversed(range(8)):
            self.stop(*nodes, signal=15)
            self.start(*nodes)
            self.healthy()
            if (reopened := self.dump()) == states or not left:
                break
            # A failed timer's next try, or a report that has waited for `settle_within`, can come at any time.
            self.note("earlier_states", states=states)
            self.note("earlier_states", states=reopened)
            time.sleep(2.5)
            states = self.dump()
        self.note("states", states=states, reopened=reopened, rest=rest)


def order(
    to,
    how="one",
    kind="op",
    priority="normal",
    within=500,
    release=0,
    key=0,
    then=(),
    size=0,
    fails=0,
    back=0,
    spend=0,
    limited=False,
):
    return locals()


def between(one, other):
    return [link for a in one for b in other if a != b for link in [(a, b), (b, a)]]
