"""What the scripts here share. Run them from the root of a checkout that has `target/release/tidegate`.

Exit codes: 1 the bug is there, 0 it is not, 2 the script could not run. `--control` leaves the trigger out.
Each script runs in network and mount namespaces of its own, with its own resolver files and its own name server.
"""

import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
ROOT = Path.cwd()
BINARY = str(ROOT / "target/release/tidegate")
CONTROL, PIPE = "--control" in sys.argv, subprocess.PIPE
STOP = ("--priority", "safety", "--within", "500ms")

if not os.environ.get("HAS_OWN_NAMESPACES"):
    unshare = ["unshare", "-mn" if os.getuid() == 0 else "-rmn"]
    if not os.path.exists(BINARY) or subprocess.run([*unshare, "true"]).returncode != 0:
        print("this needs target/release/tidegate, and the right to make namespaces")
        sys.exit(2)
    os.execvpe(
        "unshare", [*unshare, sys.executable, "-B", *sys.argv], {**os.environ, "HAS_OWN_NAMESPACES": "1"}
    )


def sh(*words, **options):
    return subprocess.run([*map(str, words)], check=True, text=True, stdout=PIPE, **options).stdout


def need(condition, why):
    if not condition:
        raise RuntimeError(why)


def until(condition, seconds):
    """The time that it took, or None."""
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        if condition():
            return time.monotonic() - began + 1e-9
        time.sleep(0.02)


class Names:
    """A name server on loopback. `mode` is "up", "failing" (SERVFAIL at once) or "silent". Names in `slow` get no answer."""

    def __init__(self, site, order="files dns", hosts=""):
        self.records, self.slow, self.mode = {}, set(), "up"
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 53))
        files = {
            "resolv.conf": "nameserver 127.0.0.1\n",
            "nsswitch.conf": f"hosts: {order}\n",
            "hosts": "127.0.0.1 localhost\n" + hosts,
        }
        for name, text in files.items():
            sh("mount", "--bind", site.write(name, text), f"/etc/{name}")
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            query, sender = self.socket.recvfrom(512)
            at, labels = 12, []
            while query[at]:
                labels.append(query[at + 1 : at + 1 + query[at]].decode())
                at += 1 + query[at]
            name, kind = ".".join(labels), struct.unpack("!H", query[at + 1 : at + 3])[0]
            if self.mode == "silent" or name in self.slow:
                continue
            known = self.records.get(name, "").split() if self.mode == "up" else []
            found = [
                socket.inet_pton(socket.AF_INET6 if ":" in ip else socket.AF_INET, ip)
                for ip in known
                if kind == (28 if ":" in ip else 1)
            ]
            code = 2 if self.mode == "failing" else 0 if known else 3
            answers = b"".join(struct.pack("!HHHIH", 0xC00C, kind, 1, 0, len(it)) + it for it in found)
            self.socket.sendto(
                query[:2]
                + struct.pack("!HHHHH", 0x8180 | code, 1, len(found), 0, 0)
                + query[12 : at + 5]
                + answers,
                sender,
            )


class Site:
    """The starter cluster, in a temporary folder."""

    all = []

    def __init__(self, nodes=3, binary=BINARY):
        sh("ip", "link", "set", "lo", "up")
        self.dir = Path(tempfile.mkdtemp(prefix="tidegate-outside-", dir="/dev/shm"))
        self.binary, self.count, self.nodes, self.children, self.mounts = binary, nodes, {}, [], []
        Site.all.append(self)
        need(self.run("init", "--nodes", nodes, "--port", 7400).returncode == 0, "init failed")

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.dir, ignore_errors=True)

    def read(self, name):
        return (self.dir / name).read_text()

    def write(self, name, text):
        (self.dir / name).write_text(text)
        return self.dir / name

    def address(self, pattern):
        """Gives node N the address `pattern.format(N)`."""
        text = self.read("cluster.toml")
        for n in range(self.count):
            text = text.replace(f'"127.0.0.1:{7400 + 3 * n}"', f'"{pattern.format(n)}"')
        self.write("cluster.toml", text)

    def run(self, *words, stdin="", timeout=90):
        return subprocess.run(
            [self.binary, *map(str, words)],
            cwd=self.dir,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def show(self, *words, lines=12, **options):
        done = self.run(*words, **options)
        print("$ tidegate", *words, "-> exit", done.returncode)
        for line in (done.stdout + done.stderr).strip().splitlines()[:lines]:
            print("   ", line[:200])
        return done

    def spawn(self, *words, **options):
        self.children.append(
            subprocess.Popen([*map(str, words)], cwd=self.dir, **{"stdin": subprocess.DEVNULL, **options})
        )
        return self.children[-1]

    def start(self, n, *options, before=(), **how):
        with open(self.dir / f"node-{n}.log", "w") as log:
            self.nodes[n] = self.spawn(
                *before, self.binary, "node", f"node-{n}", *options, **{"stdout": log, "stderr": log, **how}
            )

    def log(self, n):
        return self.read(f"node-{n}.log")

    def is_ready(self, n):
        return f"node-{n} is ready" in self.log(n)

    def up(self, start=None):
        for n in range(self.count):
            (start or self.start)(n)
        need(
            until(lambda: all(map(self.is_ready, range(self.count))), 40),
            "the cluster did not start:\n" + self.log(0),
        )
        time.sleep(0.3)

    def end(self, n, how=signal.SIGTERM):
        self.nodes[n].send_signal(how)
        self.nodes[n].wait(30)


def main(has_bug):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(bool(has_bug()))
        print("BUG" if code else "no bug")
    except BaseException:
        traceback.print_exc()
        code = 2
    for site in Site.all:
        site.close()
    sys.stdout.flush()
    os._exit(code)
