"""Real node processes, driven through the command line, in network and mount namespaces of their own. Needs root and nft.

Run the scripts from the root of a checkout with a release build. Exit codes: 1 the bug is there, 0 it is not, 2 the script
could not run. `--control` leaves the trigger out. lab.rs is built under target/ when first needed, unless LAB names it.
"""

import atexit
import json
import os
import re
import shutil
import signal
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

sys.dont_write_bytecode = True
ROOT, HERE, CONTROL = Path.cwd(), Path(__file__).resolve().parent, "--control" in sys.argv
RELEASE = ROOT / "target/release"
TIDEGATE = str(RELEASE / "tidegate")
PORT, MARKED = 25000, 4242


def need(condition, why):
    if not condition:
        raise RuntimeError(why)


def lab():
    if "LAB" not in os.environ:
        os.environ["LAB"] = sp.check_output([f"{HERE}/../build", "recovery"], text=True).strip()
    return os.environ["LAB"]


def main(has_bug, needs_lab=False):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        if "RIG_INSIDE" not in os.environ:
            needs_lab and lab()
            sp.run(["unshare", "-n", "-m", "true"], check=True)
            os.execvpe(
                "unshare",
                ["unshare", "-n", "-m", sys.executable, "-B", "-u", *sys.argv],
                {**os.environ, "RIG_INSIDE": "1"},
            )
        sp.run(["ip", "link", "set", "lo", "up"], check=True)
        found = has_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if found else "no bug")
    sys.exit(1 if found else 0)


def ip(n):
    return f"127.0.1.{n + 1}"


def firewall(*rules):
    """Replaces the namespace's rules. @marked has the ports of the clients that were started with marked=True."""
    head = "add table ip t\nadd set ip t marked { type inet_service; flags dynamic; }\nadd chain ip t o { type filter hook output priority 0; }\n"
    rules = [f"meta skgid {MARKED} add @marked {{ udp sport }}", *rules]
    sp.run(
        ["nft", "-f", "-"],
        input=head + "flush chain ip t o\n" + "".join(f"add rule ip t o {it}\n" for it in rules),
        text=True,
        check=True,
    )


def cut_marked(*addresses):
    firewall(
        *(
            rule
            for it in addresses
            for rule in (f"meta skgid {MARKED} ip daddr {it} drop", f"ip saddr {it} udp dport @marked drop")
        )
    )


def until(condition, within):
    end = time.time() + within
    while not (result := condition()) and time.time() < end:
        time.sleep(0.05)
    return result


class Site:
    """Each node has an address, a boot id and an /etc/hosts of its own."""

    def __init__(self, binary=TIDEGATE, nodes=3, entries=None, settings=""):
        self.bin, self.procs, self.others = binary, {}, []
        self.dir = Path(tempfile.mkdtemp(prefix="recovery-", dir="/dev/shm"))
        atexit.register(self.close)
        self.must("init", ".")
        text = self.read("cluster.toml")
        self.entries = entries or text[text.index("\n[[actors]]") :]
        self.head = f'name = "quay"\nrules = "rules.toml"\n[settings]\n{settings}\n' + "".join(
            map(self.node_entry, range(nodes))
        )
        self.write("cluster.toml", self.head + self.entries)
        self.write("hosts", "127.0.0.1 localhost\n")
        firewall()

    def node_entry(self, n):
        return f'\n[[node]]\nname = "node-{n}"\naddress = "{ip(n)}:{PORT}"\n'

    def read(self, name):
        return (self.dir / name).read_text(errors="replace")

    def write(self, name, text, mode="w"):
        with open(self.dir / name, mode) as file:
            file.write(text)

    def edit(self, old, new, name="cluster.toml"):
        need(old in self.read(name), old)
        self.write(name, self.read(name).replace(old, new))

    def data(self, n):
        return self.dir / f"data/node-{n}"

    def reboot(self, *nodes):
        for n in nodes:
            self.write(f"boot-{n}", f"{uuid.uuid4()}\n")

    def cli(self, *args, input="", timeout=90, binary=None, marked=False):
        return sp.run(
            [binary or self.bin, *map(str, args)],
            cwd=self.dir,
            input=input,
            text=True,
            capture_output=True,
            timeout=timeout,
            group=MARKED if marked else None,
        )

    def show(self, *args, lines=8, **more):
        ran = self.cli(*args, **more)
        print(f"$ {' '.join(map(str, args))}  -> exit {ran.returncode}")
        for line in (ran.stdout.split("\nNODE  ")[0] + ran.stderr).strip().splitlines()[:lines]:
            print("    " + line[:230])
        return ran

    def must(self, *args, **more):
        ran = self.cli(*args, **more)
        need(ran.returncode == 0, f"{args}: {ran.stdout}{ran.stderr}")
        return ran.stdout

    def start(self, *nodes, name=None, args=(), before="", env={}):
        for n in nodes:
            (self.dir / f"boot-{n}").exists() or self.reboot(n)
            script = f'mount --bind boot-{n} /proc/sys/kernel/random/boot_id && mount --bind hosts /etc/hosts && {before} exec "$@"'
            out, err = open(self.dir / f"out-{n}", "w"), open(self.dir / f"log-{n}", "a")
            self.procs[n] = sp.Popen(
                ["unshare", "-m", "sh", "-c", script, "-", self.bin, "node", name or f"node-{n}", *args],
                cwd=self.dir,
                stdout=out,
                stderr=err,
                stdin=sp.DEVNULL,
                env={**os.environ, "RUST_BACKTRACE": "0", **env},
            )

    def alive(self, n):
        return self.procs[n].poll() is None

    def ready(self, *nodes, within=30):
        is_ready = lambda: all("is ready" in self.read(f"out-{n}") for n in nodes)
        until(lambda: is_ready() or not all(map(self.alive, nodes)), within)
        return is_ready()

    def up(self, *nodes, **more):
        self.start(*nodes, **more)
        need(
            self.ready(*nodes),
            f"nodes {nodes} are not ready: " + "".join(self.read(f"log-{n}")[-600:] for n in nodes),
        )
        return self

    def stop(self, *nodes, how=signal.SIGTERM):
        procs = [self.procs.pop(n) for n in nodes]
        for proc in procs:
            proc.send_signal(how)
        for proc in procs:
            proc.wait(20)

    def kill(self, *nodes):
        for n in nodes:
            self.procs[n].send_signal(signal.SIGSTOP)
        self.stop(*nodes, how=signal.SIGKILL)

    def hup(self):
        for proc in self.procs.values():
            proc.send_signal(signal.SIGHUP)
        time.sleep(0.7)

    def healthy(self, within=20):
        return until(lambda: self.cli("status").returncode == 0, within)

    def warnings(self, *nodes):
        return [
            line.split("WARN")[1].strip()[-110:]
            for n in nodes
            for line in self.read(f"log-{n}").splitlines()
            if "WARN" in line and "rmem" not in line
        ]

    def send(self, *lines, args=(), **more):
        ran = self.cli("send", *args, input="".join(json.dumps(line) + "\n" for line in lines), **more)
        return [json.loads(line) for line in ran.stdout.splitlines()] or [{"error": ran.stderr.strip()}]

    def safety(self, actor, kind="stop", args=(), **more):
        return word(
            self.send(
                {"to": actor, "kind": kind, "priority": "safety", "within_ms": 1000}, args=args, **more
            )[0]
        )

    def inspect(self, actor):
        return json.loads(self.must("inspect", actor, "--json"))

    def latch(self, actor):
        return json.dumps(self.inspect(actor)["latch"]["value"])

    def history(self, *args):
        return [json.loads(line) for line in self.must("history", "--json", *args).splitlines()]

    def spawn(self, *args, binary=None, marked=False):
        """Starts a command that runs on. Its output gathers in `lines`."""
        proc = sp.Popen(
            [binary or self.bin, *args],
            cwd=self.dir,
            stdin=sp.PIPE,
            stdout=sp.PIPE,
            stderr=sp.STDOUT,
            text=True,
            bufsize=1,
            group=MARKED if marked else None,
        )
        proc.lines = []

        def read():
            for line in proc.stdout:
                try:
                    proc.lines.append(json.loads(line))
                except ValueError:
                    proc.lines.append({"text": line.rstrip()})

        threading.Thread(target=read, daemon=True).start()
        proc.say = lambda line: proc.stdin.write(json.dumps(line) + "\n")
        self.others.append(proc)
        return proc

    def compile(self, source):
        self.write("program.c", source)
        sp.run(
            [
                "cc",
                "program.c",
                "-I",
                ROOT / "crates/c/include",
                "-L",
                RELEASE,
                f"-Wl,-rpath,{RELEASE}",
                "-ltidegate_c",
                "-o",
                "program",
            ],
            cwd=self.dir,
            check=True,
        )
        return str(self.dir / "program")

    def close(self):
        for proc in [*self.procs.values(), *self.others]:
            proc.kill()
            proc.wait()
        self.procs, self.others = {}, []
        shutil.rmtree(self.dir, ignore_errors=True)


def word(line):
    """One line of `send` or `watch`, in short."""
    if "outcome" in line:
        return line["outcome"] + (f"({line['reason']})" if line.get("reason") else "")
    return (
        "answer"
        if "answer" in line
        else line.get("kind") or line.get("event") or str(line.get("error") or line)[:120]
    )
