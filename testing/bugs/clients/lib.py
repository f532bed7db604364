"""What the scripts here share. Run them from the root of a checkout that has a release build.

Exit codes: 1 the bug is there, 0 it is not, 2 the script could not run. `--control` leaves the trigger out.
The Python package and lab.rs are built under target/ when first needed, unless `tidegate` can be imported, or LAB
names a built lab.rs.
"""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
ROOT, HERE = Path.cwd(), Path(__file__).resolve().parent
RELEASE = ROOT / "target/release"
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))
CONTROL = "--control" in sys.argv
PIPE = subprocess.PIPE


def package():
    """Imports the Python package, and lets child processes import it."""
    try:
        import tidegate
    except ImportError:
        build = ["cargo", "build", "-q", "--release", "-p", "tidegate-python", "--features", "extension"]
        subprocess.run(build, check=True, env={**os.environ, "PYO3_BUILD_EXTENSION_MODULE": "1"})
        place = TARGET / "clients-python"
        shutil.copytree(ROOT / "python/src", place, dirs_exist_ok=True)
        shutil.copy(TARGET / "release/lib_native.so", place / "tidegate/_native.abi3.so")
        sys.path.insert(0, str(place))
        os.environ["PYTHONPATH"] = str(place)
        import tidegate
    return tidegate


def lab():
    if "LAB" in os.environ:
        return Path(os.environ["LAB"])
    return Path(subprocess.check_output([f"{HERE}/../build", "clients"], text=True).strip())


def free_ports(count):
    for first in random.sample(range(12_000, 30_000, 50), 100):
        sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(count)]
        try:
            for at, it in enumerate(sockets):
                it.bind(("127.0.0.1", first + at))
            return first
        except OSError:
            pass
        finally:
            for it in sockets:
                it.close()


class Site:
    """A fresh cluster on loopback, in a temporary folder."""

    def __init__(self, binary=None, nodes=3):
        self.binary, self.count = str(binary or RELEASE / "tidegate"), nodes
        self.dir = Path(
            tempfile.mkdtemp(
                prefix="tidegate-clients-", dir="/dev/shm" if os.path.isdir("/dev/shm") else None
            )
        )
        self.port, self.nodes, self.children = free_ports(3 * nodes), {}, []
        self.cluster = str(self.dir / "cluster.toml")

    def __enter__(self):
        self.run("init", "--port", self.port, "--nodes", self.count).check_returncode()
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def key(self, name="operator"):
        return str(self.dir / f"keys/{name}.key")

    def edit(self, old, new, file="cluster.toml"):
        text = (self.dir / file).read_text()
        assert old in text, old
        (self.dir / file).write_text(text.replace(old, new, 1))

    def run(self, *words, stdin="", timeout=60):
        return subprocess.run(
            [self.binary, *map(str, words)],
            cwd=self.dir,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def spawn(self, *words, **options):
        options = {"stdin": PIPE, "stdout": PIPE, "text": True, **options}
        self.children.append(subprocess.Popen([*map(str, words)], cwd=self.dir, **options))
        return self.children[-1]

    def start(self, n):
        with open(self.dir / f"node-{n}.log", "a") as log:
            self.nodes[n] = self.spawn(self.binary, "node", f"node-{n}", stdout=log, stderr=log)

    def up(self):
        for n in range(self.count):
            self.start(n)
        for _ in range(1200):
            if all(f"node-{n} is ready" in self.log(n) for n in range(self.count)):
                return time.sleep(0.3)
            assert all(it.poll() is None for it in self.nodes.values()), self.log(0)
            time.sleep(0.05)
        raise RuntimeError("the cluster did not start")

    def log(self, n):
        return (self.dir / f"node-{n}.log").read_text()

    def reload(self):
        for node in self.nodes.values():
            node.send_signal(signal.SIGHUP)

    def send(self, *words, **options):
        done = self.run("send", *words, **options)
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def compile(self, source, name="program", compiler="cc", suffix="c"):
        (self.dir / f"{name}.{suffix}").write_text(source)
        subprocess.run(
            [
                compiler,
                f"{name}.{suffix}",
                "-I",
                ROOT / "crates/c/include",
                "-L",
                RELEASE,
                f"-Wl,-rpath,{RELEASE}",
                "-ltidegate_c",
                "-lpthread",
                "-o",
                name,
            ],
            cwd=self.dir,
            check=True,
        )
        return str(self.dir / name)


def main(has_bug):
    try:
        code = int(bool(has_bug()))
        print("BUG" if code else "no bug")
    except Exception:
        traceback.print_exc()
        code = 2
    sys.stdout.flush()
    os._exit(code)
