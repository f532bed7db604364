"""The rig: a cluster of real processes in namespaces of its own, with buttons (`send`) and gateways (`watch`).

Run its scripts as root, from the root of a checkout. They need `ip` and `nft`.
"""

import json
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid

HERE = os.path.dirname(os.path.abspath(__file__))
CONTROL = "--control" in sys.argv
now, sleep = time.monotonic, time.sleep
T0 = now()


class CannotRun(Exception):
    pass


def say(*words):
    print(f"[{now() - T0:7.3f}]", *words, flush=True)


def lab():
    """The node binary that `main` has built, unless the variable named one."""
    return os.environ["TURNS_LAB"]


def main(test, program="turns"):
    """`test` returns True if the bug showed. `program` is one of ../Cargo.toml."""
    if "TURNS_RIG_INSIDE" not in os.environ:
        env = dict(os.environ, TURNS_RIG_INSIDE="1")
        if "TURNS_LAB" not in env:
            built = subprocess.run([HERE + "/../build", program], stdout=subprocess.PIPE, text=True)
            if built.returncode:
                sys.exit(2)
            env["TURNS_LAB"] = built.stdout.strip()
        if subprocess.run(["unshare", "-nm", "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-Bu", *sys.argv], env)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    code = 2
    try:
        subprocess.run("ip link set lo up".split(), check=True)
        code = int(bool(test()))
        say("BUG" if code else "ok")
    except CannotRun as why:
        say("could not run:", why)
    except Exception:
        traceback.print_exc()
    finally:
        for cluster in list(CLUSTERS):
            # A rare failure may not come again, so its one output must be enough to trace it.
            if code == 2 or os.environ.get("SHOW_LOGS"):
                cluster.describe()
            cluster.close()
    sys.exit(code)


def sh(command):
    return subprocess.check_output(command, shell=True, text=True)


def need(condition, what):
    if not condition:
        raise CannotRun(what)


def wait_for(what, test, seconds=15):
    end = now() + seconds
    while now() < end:
        if found := test():
            return found
        sleep(0.02)
    raise CannotRun("no " + what)


CLUSTERS = []


class Cluster:
    """`zones` gives each node's zone. Node N is at 127.0.1.(N+1)."""

    def __init__(self, entries, rules="# None.\n", zones=("main",) * 3, head="", start=True):
        self.binary, self.procs, self.nodes, self.zones = lab(), [], {}, zones
        self.dir = tempfile.mkdtemp(
            prefix="turns-", dir="/dev/shm" if os.access("/dev/shm", os.W_OK) else None
        )
        self.boots = {}
        CLUSTERS.append(self)
        self.run("init", ".", check=True)
        nodes = "".join(
            f'[[node]]\nname = "n{n}"\naddress = "{self.ip(n)}:7400"\nzone = "{zone}"\n'
            for n, zone in enumerate(zones)
        )
        self.write("cluster.toml", f'version = 1\nrules = "rules.toml"\n{head}\n{nodes}{entries}')
        self.write("rules.toml", rules)
        checked = self.run("check")
        need(checked.returncode == 0, checked.stdout + checked.stderr)
        self.checked = checked.stdout
        if start:
            for n in range(len(zones)):
                self.start(n)
            self.healthy()

    def ip(self, n):
        return f"127.0.1.{n + 1}"

    def run(self, *args, **more):
        return subprocess.run(
            [self.binary, *args], cwd=self.dir, capture_output=True, text=True, timeout=90, **more
        )

    def spawn(self, args, prefix=(), **more):
        proc = subprocess.Popen([*prefix, self.binary, *args], cwd=self.dir, text=True, bufsize=1, **more)
        self.procs.append(proc)
        return proc

    def read(self, name):
        with open(f"{self.dir}/{name}", errors="replace") as file:
            return file.read()

    def write(self, name, text, mode="w"):
        with open(f"{self.dir}/{name}", mode) as file:
            file.write(text)

    def copy(self, source, target):
        """As the manual backs a directory up. With no such source, the target is only removed."""
        shutil.rmtree(f"{self.dir}/{target}", ignore_errors=True)
        if os.path.exists(f"{self.dir}/{source}"):
            skip = shutil.ignore_patterns("reserve", "spare-*", "next-*")
            shutil.copytree(f"{self.dir}/{source}", f"{self.dir}/{target}", ignore=skip)

    def pack(self, archive):
        skip = "--exclude=reserve --exclude='spare-*' --exclude='next-*' --exclude='n?.log' --exclude=clients.txt"
        sh(f"tar -C {self.dir} {skip} -cJf {archive} .")

    @staticmethod
    def unpack(archive):
        """Its nodes have yet to start. Their directories are left as in an upgrade, and do not count as copies."""
        cluster = Cluster(rigs(1), start=False)
        sh(f"cd {cluster.dir} && rm -r ./* && tar -xJf {archive}")
        for note in sh(f"find {cluster.dir} -name created.txt").split():
            created = int(sh(f"stat -c %.9W {os.path.dirname(note)}/started").replace(".", ""))
            cluster.write(os.path.relpath(note, cluster.dir), f"{created}\n" if created else "")
        return cluster

    def start(self, *ns, prefix=(), args=(), **more):
        for n in ns:
            log, boot = open(f"{self.dir}/n{n}.log", "a"), []
            if n in self.boots:
                script = f'mount --bind boot-{n} /proc/sys/kernel/random/boot_id && exec "$@"'
                boot = [
                    "unshare",
                    "-mT",
                    "--propagation=slave",
                    f"--boottime={self.boots[n]}",
                    "sh",
                    "-c",
                    script,
                    "-",
                ]
            self.nodes[n] = self.spawn(
                ["node", f"n{n}", *args], [*boot, *prefix], stdout=log, stderr=log, **more
            )

    def boot(self, *ns):
        """From their next start these nodes see another boot of their hosts, with another clock."""
        for n in ns:
            self.write(f"boot-{n}", f"{(id := uuid.uuid4())}\n")
            self.boots[n] = id.int % 100_000

    def is_alive(self, n):
        return n in self.nodes and self.nodes[n].poll() is None

    def term(self, *ns):
        for n in ns:
            self.nodes[n].terminate()
        for n in ns:
            self.nodes[n].wait()

    def kill(self, *ns):
        for n in ns:
            self.nodes[n].kill()
        for n in ns:
            self.nodes[n].wait()

    def edit(self, name, old, new):
        need(old in self.read(name), f"no {old} in {name}")
        self.write(name, self.read(name).replace(old, new))

    def append_node(self, n):
        self.write("cluster.toml", f'[[node]]\nname = "n{n}"\naddress = "{self.ip(n)}:7400"\n', "a")

    def down(self):
        self.term(*self.nodes)

    def up(self):
        checked = self.run("check")
        need(checked.returncode == 0, checked.stdout + checked.stderr)
        for n in self.nodes:
            self.start(n)
        self.healthy()

    def change_at_full_stop(self):
        """Makes the nodes' own files the layout, by the manual's steps for what running nodes cannot take."""
        done = self.run("apply", "--full-stop")
        need(done.returncode == 0, done.stdout + done.stderr)
        self.down()
        self.up()

    def release(self):
        """The operator's order after a restart."""
        wait_for("release", lambda: self.run("release", "restart").returncode == 0, 40)

    def attend(self):
        """From now on an operator releases each shard within a second or two of its restart."""

        def operate():
            while self in CLUSTERS:
                self.run("release", "restart", "--timeout", "2")
                sleep(0.5)

        threading.Thread(target=operate, daemon=True).start()
        return self

    def pause(self, *ns):
        for n in ns:
            self.nodes[n].send_signal(signal.SIGSTOP)

    def unpause(self, *ns):
        for n in ns:
            self.nodes[n].send_signal(signal.SIGCONT)

    def status(self):
        return json.loads(self.run("status", "--json").stdout or "null")

    def is_healthy(self):
        """Whether every node is ready, and every shard has a leader and its replicas."""
        said = self.status()
        return (
            said
            and all(it["state"] in ("ready", "retired") for it in said["nodes"])
            and all(it["leader"] and not it["trouble"] for it in said["shards"])
        )

    def healthy(self, seconds=40):
        wait_for("healthy cluster", self.is_healthy, seconds)

    def members(self, shard=0):
        return self.status()["shards"][shard]["members"]

    def key(self, name, *args):
        self.run("key", "issue", name, *args, check=True)
        return f"keys/{name}.key"

    def cut(self, *rules):
        text = "".join(f"add rule ip cut in {rule} drop\n" for rule in rules)
        nft("add table ip cut\nadd chain ip cut in { type filter hook input priority 0; }\n" + text)

    def cut_nodes(self, these, those):
        a, b = ("{" + ",".join(map(self.ip, ns)) + "}" for ns in (these, those))
        self.cut(f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}")

    def cut_client(self, client):
        ports = "{" + ",".join(map(str, udp_ports(client.proc.pid))) + "}"
        self.cut(f"udp dport {ports}", f"udp sport {ports}")

    def heal(self):
        nft("add table ip cut\ndelete table ip cut\n")

    def describe(self):
        subprocess.run("tail -n 30 *.log", shell=True, cwd=self.dir)
        say("ended:", [(it.args[1:], it.returncode) for it in self.procs if it.poll() is not None])
        say("exit codes:", {n: proc.poll() for n, proc in self.nodes.items()})
        subprocess.run([self.binary, "status"], cwd=self.dir)

    def close(self):
        for proc in self.procs:
            if proc.poll() is None:
                proc.kill()
        for proc in self.procs:
            proc.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
        CLUSTERS.remove(self)


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def udp_ports(pid):
    inodes = {os.readlink(f"/proc/{pid}/fd/{fd}") for fd in os.listdir(f"/proc/{pid}/fd")}
    rows = [
        line.split() for name in ("udp", "udp6") for line in open(f"/proc/{pid}/net/{name}").readlines()[1:]
    ]
    return sorted({int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in inodes})


class Button:
    """One run of `send`, fed a line at a time."""

    def __init__(self, cluster, *args, key="keys/operator.key", prefix=()):
        self.proc = cluster.spawn(
            ["send", "--key", key, *args],
            prefix,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{cluster.dir}/buttons.log", "a"),
        )
        self.lines, self.out = 0, {}
        threading.Thread(target=self.read, daemon=True).start()
        self.sync()

    def read(self):
        for line in self.proc.stdout:
            said = json.loads(line)
            self.out.setdefault(said.pop("line", 0), []).append(dict(said, at=now()))

    def write(self, text):
        self.lines += 1
        self.proc.stdin.write(text + "\n")
        return self.lines

    def sync(self):
        """A bad line is answered in its turn, so all before it have been too."""
        line, end = self.write("?"), now() + 30
        while line not in self.out:
            need(now() < end and self.proc.poll() is None, "send does not answer")
            sleep(0.001)

    def post(self, to, kind, message=None, priority="safety", within=200, how="to", **more):
        return self.write(
            json.dumps(
                {
                    how: to,
                    "kind": kind,
                    "message": message or {},
                    "priority": priority,
                    "within_ms": within,
                    **more,
                }
            )
        )

    def send(self, *args, **more):
        line = self.post(*args, **more)
        self.sync()
        return [
            {k: v for k, v in it.items() if k not in ("at", "age_ms", "final")}
            for it in self.out.get(line, [])
        ]

    def must(self, *args, **more):
        reports = self.send(*args, **more)
        need(
            all(it.get("outcome", "delivered") == "delivered" and "error" not in it for it in reports),
            f"{args}: {reports}",
        )
        return reports

    def until_delivered(self, *args, **more):
        return wait_for(
            f"delivery of {args}",
            lambda: all(it.get("outcome", "delivered") == "delivered" for it in self.send(*args, **more)),
            30,
        )

    def do(self, actor, then, within=2000):
        return self.must(actor, "plain", {"then": then}, "control", within)

    def joins(self, actor, then):
        """Runs a turn that joins a set, and waits for `joined`."""
        told = lambda: self.where(actor)["counts"].get("joined", 0)
        before = told()
        self.do(actor, then)
        wait_for("join", lambda: told() > before)

    def reached(self, set, kind="urgent", message=None):
        """Those to whom a safety broadcast is delivered."""
        return sorted(
            it["to"]
            for it in self.send(set, kind, message, how="broadcast", within=1000)
            if it.get("outcome") == "delivered"
        )

    def where(self, actor):
        ask = lambda: self.send(actor, "where", None, "control", 1000, "ask")[-1].get("answer")
        return wait_for("answer from " + actor, ask, 30)["message"]


class Gateway:
    """One run of `watch`. `events` has the time of each line, and a word for it."""

    def __init__(self, cluster, endpoint, *args, key="keys/operator.key", prefix=(), wait=True):
        self.proc = cluster.spawn(
            ["watch", "--as", endpoint, "--key", key, *args],
            prefix,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.events, self.raw = [], []
        threading.Thread(target=self.read, daemon=True).start()
        if wait:
            wait_for("attachment", lambda: len(self.events) >= 2)

    def read(self):
        for line in self.proc.stdout:
            said, at = json.loads(line), now()
            self.raw.append((at, said))
            self.events.append((at, said["kind"] if said["event"] == "command" else said["event"]))
        self.events.append((now(), "ended"))

    def since(self, time):
        return [word for at, word in self.events if at >= time]

    def show(self, time):
        return (
            " ".join(f"{word}@{(at - time) * 1000:.0f}ms" for at, word in self.events if at >= time)
            or "nothing"
        )


MOTORS = '[[endpoint]]\nname = "motor"\neach = "rig"\n'
TRIP = (
    '[[synchronizer]]\nname = "brake"\nscope = ["rig"]\ntrips = [{ message = "stop", resume = "resume" }]\n'
)


def rigs(count, more=""):
    return f'[[actors]]\ntype = "rig"\ncount = {count}\nequipment = true\n{more}\n'


def changing(name, members, may_join='"rig"', more=""):
    return f'[[set]]\nname = "{name}"\nmembers = [{members}]\nmay_join = [{may_join}]\n{more}\n'
