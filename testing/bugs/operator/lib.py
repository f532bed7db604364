"""Runs clusters of real node processes on loopback, through the command line only."""

import atexit
import fcntl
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
import traceback

CONTROL = "--control" in sys.argv
HERE = os.path.dirname(os.path.abspath(__file__))
TIDEGATE = os.path.abspath(os.environ.get("TIDEGATE", "target/release/tidegate"))


class CannotRun(Exception):
    pass


def need(condition, why):
    if not condition:
        raise CannotRun(why)


def main(test):
    """Exits with 1 if `test` returns true (the bug is there), 0 if not, and 2 if it could not run."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        found = test()
    except CannotRun as why:
        print("COULD NOT RUN:", why)
        sys.exit(2)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if found else "OK")
    sys.exit(1 if found else 0)


def ledger(feature="v1", checkout=".", tag="head"):
    """Builds ledger/ against a checkout. LEDGER_BINS may name a folder of ready ones, such as head-v1."""
    if os.environ.get("LEDGER_BINS"):
        return os.path.join(os.environ["LEDGER_BINS"], f"{tag}-{feature}")
    checkout = os.path.abspath(checkout)
    crate = os.path.abspath(f"target/ledger-{tag}")
    os.makedirs(crate + "/src", exist_ok=True)
    lock = open(crate + "/lock", "w")  # Scripts of two folders may build at once.
    fcntl.flock(lock, fcntl.LOCK_EX)
    shutil.copy2(HERE + "/ledger/src/main.rs", crate + "/src/main.rs")
    shutil.copy(checkout + "/Cargo.lock", crate)
    with open(crate + "/Cargo.toml", "w") as file:
        file.write(
            '[package]\nname = "ledger"\nversion = "0.1.0"\nedition = "2024"\n[features]\nv2 = []\nmore = []\n'
            f'[dependencies]\ntidegate = {{ path = "{checkout}/crates/tidegate" }}\n'
            'serde = { version = "1", features = ["derive"] }\n[workspace]\n'
        )
    features = "" if feature == "v1" else feature
    built = subprocess.run(
        ["cargo", "build", "-q", "--release", "--features", features, "--target-dir", "out"], cwd=crate
    )
    need(built.returncode == 0, "ledger does not build")
    os.replace(
        shutil.copy(crate + "/out/release/ledger", crate + "/new"), f"{crate}/{feature}"
    )  # The old one may be running.
    return f"{crate}/{feature}"


def ledger_030():
    """ledger/ on Tidegate 0.3.0, which is taken from this repository's history."""
    if not os.environ.get("LEDGER_BINS") and not os.path.exists("target/0.3.0/Cargo.lock"):
        os.makedirs("target/0.3.0", exist_ok=True)
        need(
            subprocess.run("git archive ba1f8c9 | tar -x -C target/0.3.0", shell=True).returncode == 0,
            "no commit ba1f8c9",
        )
    return ledger("v1", "target/0.3.0", "o30")


def ledger_040():
    """Likewise on 0.4.0."""
    if not os.environ.get("LEDGER_BINS") and not os.path.exists("target/0.4.0/Cargo.lock"):
        os.makedirs("target/0.4.0", exist_ok=True)
        taken = subprocess.run("git archive 27bd9fb | tar -x -C target/0.4.0", shell=True)
        need(taken.returncode == 0, "no commit 27bd9fb")
    return ledger("v1", "target/0.4.0", "o40")


class Site:
    def __init__(self, binary=TIDEGATE, nodes=3):
        need(os.path.exists(binary), f"{binary} is missing")
        self.bin, self.procs, self.others = binary, {}, []
        self.dir = tempfile.mkdtemp(prefix="operator-", dir=os.environ.get("SITES", "/dev/shm"))
        self.port = random.randrange(20000, 30000)
        atexit.register(self.close)
        made = self.cli("init", ".", "--nodes", str(nodes), "--port", str(self.port))
        need(made.returncode == 0, made.stderr)

    def path(self, name):
        return os.path.join(self.dir, name)

    def read(self, name):
        with open(self.path(name), errors="replace") as file:
            return file.read()

    def write(self, name, text, mode="w"):
        with open(self.path(name), mode) as file:
            file.write(text)

    def set_entries(self, entries):
        """Keeps the nodes that `init` wrote, and replaces all that follows them."""
        text = self.read("cluster.toml")
        self.write("cluster.toml", text[: text.index("\n", text.rindex("address = ")) + 1] + "\n" + entries)

    def append_node(self, n, more=""):
        self.write(
            "cluster.toml",
            f'\n[[node]]\nname = "node-{n}"\naddress = "127.0.0.1:{self.port + 3 * n}"\n{more}',
            "a",
        )

    def mark_retired(self, n):
        name = f'name = "node-{n}"\n'
        self.write("cluster.toml", self.read("cluster.toml").replace(name, name + "retired = true\n"))

    def cli(self, *args, input=None, timeout=90, binary=None):
        try:
            return subprocess.run(
                [binary or self.bin, *args],
                cwd=self.dir,
                input=input,
                text=True,
                capture_output=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(
                args, 124, (late.stdout or b"").decode(), (late.stderr or b"").decode()
            )

    def show(self, *args, **more):
        ran = self.cli(*args, **more)
        print(f"$ {' '.join(args)}  -> exit {ran.returncode}")
        for line in (ran.stdout + ran.stderr).strip().splitlines()[: more.get("lines", 14)]:
            print("    " + line[:220])
        return ran

    def must(self, *args, **more):
        ran = self.cli(*args, **more)
        need(ran.returncode == 0, f"{' '.join(args)}: {ran.stdout}{ran.stderr}")
        return ran

    def start(self, *nodes, binary=None, args=()):
        for n in nodes:
            out, err = open(self.path(f"out-{n}"), "w"), open(self.path(f"log-{n}"), "a")
            self.procs[n] = subprocess.Popen(
                [binary or self.bin, "node", f"node-{n}", *args],
                cwd=self.dir,
                stdout=out,
                stderr=err,
                stdin=subprocess.DEVNULL,
            )

    def is_ready(self, *nodes, within=30):
        until = time.time() + within
        while time.time() < until:
            if all("is ready" in self.read(f"out-{n}") for n in nodes):
                return True
            if any(self.procs[n].poll() is not None for n in nodes):
                return False
            time.sleep(0.02)
        return False

    def up(self, *nodes, **more):
        self.start(*nodes, **more)
        need(
            self.is_ready(*nodes),
            f"nodes {nodes} did not become ready: " + "".join(self.read(f"log-{n}")[-600:] for n in nodes),
        )

    def stop(self, *nodes, how=signal.SIGTERM):
        procs = [self.procs.pop(n) for n in nodes]
        for proc in procs:
            proc.send_signal(how)
        for proc in procs:
            proc.wait(20)

    def kill(self, *nodes):
        self.stop(*nodes, how=signal.SIGKILL)

    def hup(self):
        for proc in self.procs.values():
            proc.send_signal(signal.SIGHUP)
        time.sleep(0.7)

    def is_healthy(self, within=20, **more):
        until = time.time() + within
        while self.cli("status", **more).returncode != 0:
            if time.time() > until:
                return False
            time.sleep(0.2)
        return True

    def send(self, *lines, args=(), **more):
        ran = self.cli("send", *args, input="".join(json.dumps(line) + "\n" for line in lines), **more)
        return [json.loads(line) for line in ran.stdout.splitlines()] or [{"error": ran.stderr.strip()}]

    def dump(self, actor, **more):
        out = self.send({"ask": actor, "kind": "dump", "within_ms": 4000}, **more)
        return next((it["answer"]["message"] for it in out if "answer" in it), out)

    def spawn(self, *args, binary=None):
        """Starts a command that runs on. Its `lines` are (time, JSON or text)."""
        proc = subprocess.Popen(
            [binary or self.bin, *args],
            cwd=self.dir,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            bufsize=1,
        )
        proc.lines = []

        def read():
            for line in proc.stdout:
                try:
                    proc.lines.append((time.time(), json.loads(line)))
                except ValueError:
                    proc.lines.append((time.time(), {"text": line.rstrip()}))

        proc.reader = threading.Thread(target=read, daemon=True)
        proc.reader.start()
        proc.say = lambda line: proc.stdin.write(json.dumps(line) + "\n")
        self.others.append(proc)
        return proc

    def close(self):
        for proc in [*self.procs.values(), *self.others]:
            proc.kill()
            proc.wait()
        self.procs, self.others = {}, []
        shutil.rmtree(self.dir, ignore_errors=True)
