"""Real nodes of ledger.rs, in network and mount namespaces of their own. Needs root.

Run the scripts from the root of a checkout. The first run builds the program, which takes minutes.
LEDGER names one that is built already. A script exits with 1 while its bug is there, 0 if not, and 2 if it could not run.
"""

import atexit
import collections
import fcntl
import json
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess as sp
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

HERE, MB, CONTROL = Path(__file__).resolve().parent, 1 << 20, "--control" in sys.argv
SWITCHES = "delay_us stalled sync_errno write_errno".split()
sys.dont_write_bytecode = True


def could_not_run(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = could_not_run


def sh(command):
    sp.run(command, shell=True, check=True)


def build():
    return sp.check_output([f"{HERE}/../build", "disks"], text=True).strip()


if "LEDGER_INSIDE" not in os.environ:
    os.environ.update(LEDGER=os.environ.get("LEDGER") or build(), LEDGER_INSIDE="1")
    sp.run(["unshare", "-n", "-m", "true"], check=True)
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", "-u", *sys.argv])
LEDGER = os.environ["LEDGER"]
sh("ip link set lo up")


class Site:
    """With `home`, all actors live on that node. With `disks`, each node has a file system of that many MB."""

    def __init__(
        self,
        nodes=3,
        cranes=3,
        planners=3,
        home=None,
        settings="",
        disks=None,
        kind="tmpfs",
        options="",
        placement="triples",
    ):
        self.dir, self.nodes, self.kind = (
            Path(tempfile.mkdtemp(prefix="ledger.", dir="/dev/shm")),
            list(range(nodes)),
            kind,
        )
        self.procs, self.switches, self.mounts, self.loads, self.began = {}, {}, [], [], time.time()
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sp.run([LEDGER, "init", "--port", "25000"], cwd=self.dir, check=True, capture_output=True)
        text = f"name = 'ledger'\nplacement = '{placement}'\n[settings]\n{settings}\n"
        text += "".join(
            f"[[node]]\nname = 'node-{n}'\naddress = '127.0.0.1:{25000 + 3 * n}'\n" for n in self.nodes
        )
        where = "" if home is None else f"node = 'node-{home}'\n"
        text += f"[[actors]]\ntype = 'crane'\ncount = {cranes}\nequipment = true\n{where}" * bool(cranes)
        text += f"[[actors]]\ntype = 'planner'\ncount = {planners}\n{where}" * bool(planners)
        (self.dir / "cluster.toml").write_text(text)
        sh(f"cc -O2 -shared -fPIC -o {self.dir}/disk.so {HERE}/disk.c")
        for n in self.nodes:
            with open(self.dir / f"disk-{n}", "w+b") as file:
                file.truncate(32)
                self.switches[n] = mmap.mmap(file.fileno(), 32)
            self.reboot(n)
            self.volume(n).mkdir()
            if disks and kind == "tmpfs":
                sh(f"mount -t tmpfs -o size={disks}m{options} tmpfs {self.volume(n)}")
            elif disks:
                sh(
                    f"truncate -s {disks}M {self.dir}/image-{n} && mkfs.ext4 -q -b 4096 -m 0 {options} {self.dir}/image-{n} && mount -o loop {self.dir}/image-{n} {self.volume(n)}"
                )
            self.mounts += [self.volume(n)] * bool(disks)

    def say(self, *words):
        print(f"{time.time() - self.began:6.1f}", *words)

    def volume(self, n):
        return self.dir / f"volume-{n}"

    def data(self, n):
        return self.volume(n) / "data"

    def reboot(self, n):
        (self.dir / f"boot-{n}").write_text(f"{uuid.uuid4()}\n")

    def disk(self, n, **switches):
        for name, value in switches.items():
            struct.pack_into("q", self.switches[n], 8 * SWITCHES.index(name), value)

    def fill_disk(self, n, leave=0):
        """Another program takes all the room."""
        assert self.volume(n) in self.mounts
        with open(self.volume(n) / "filler", "ab", buffering=0) as file:
            for step in 16 * MB, MB, 4096:
                try:
                    while shutil.disk_usage(self.volume(n)).free >= leave + step * bool(leave):
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    pass

    def free_disk(self, n):
        (self.volume(n) / "filler").unlink(missing_ok=True)

    def power_cut(self, *nodes):
        """Drops all that these nodes' own ext4 volumes had not synced."""
        for n in nodes:
            self.procs[n].send_signal(signal.SIGSTOP)
        for n in nodes:
            volume = os.open(self.volume(n), os.O_RDONLY)
            assert (
                self.kind == "ext4"
                and self.volume(n) in self.mounts
                and os.major(os.fstat(volume).st_dev) == 7
            )
            fcntl.ioctl(volume, 0x8004587D, struct.pack("I", 2))
            os.close(volume)
        self.end(*nodes)
        for n in nodes:
            sh(f"umount {self.volume(n)} && mount -o loop {self.dir}/image-{n} {self.volume(n)}")
            self.reboot(n)

    def start(self, *nodes):
        for n in nodes or self.nodes:
            with open(self.dir / f"logs-{n}", "a") as earlier:
                earlier.write(self.log(n) + f"--- start at {time.time() - self.began:.1f}\n")
            log = open(self.dir / f"log-{n}", "w")
            env = dict(
                os.environ,
                LD_PRELOAD=f"{self.dir}/disk.so",
                DISK=f"{self.dir}/disk-{n}",
                BOOT=f"{self.dir}/boot-{n}",
                RUST_BACKTRACE="1",
            )
            self.procs[n] = sp.Popen(
                [LEDGER, "node", f"node-{n}", "--data", self.data(n)],
                cwd=self.dir,
                env=env,
                stdout=log,
                stderr=log,
                stdin=sp.DEVNULL,
            )

    def end(self, *nodes, how=signal.SIGKILL):
        procs = [self.procs[n] for n in nodes or self.procs]
        for proc in procs:
            proc.send_signal(how)
        for proc in procs:
            proc.wait(30)

    def alive(self, n):
        return self.procs[n].poll() is None

    def log(self, n):
        path = self.dir / f"log-{n}"
        return path.read_text() if path.exists() else ""

    def ready(self, *nodes, within=30):
        """Whether they all come to say that they are ready."""
        began = time.time()
        while time.time() - began < within and all(map(self.alive, nodes or self.nodes)):
            if all("is ready" in self.log(n) for n in nodes or self.nodes):
                return True
            time.sleep(0.02)
        return False

    def run(self, *words, timeout=200):
        done = sp.run(
            [LEDGER, *map(str, words)], cwd=self.dir, capture_output=True, text=True, timeout=timeout
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *words):
        code, said = self.run(*words)
        assert code == 0, said
        return said

    def status(self):
        return json.loads(
            sp.run([LEDGER, "status", "--json"], cwd=self.dir, capture_output=True, text=True).stdout or "{}"
        )

    def brief(self):
        return self.run("status")[1].split("\nNODE    ZONE")[0]

    def stop(self, crane, seq, within="500ms"):
        """Sends one stop, and gives its outcome."""
        said = self.run(
            "send",
            f"crane/{crane}",
            "stop",
            json.dumps({"from": 1, "seq": seq, "latch": 0}),
            "--priority",
            "safety",
            "--within",
            within,
        )[1]
        found = re.search(r'"outcome": ?"(\w+)"', said)
        return found[1] if found else said

    def up(self):
        self.start()
        assert self.ready(), self.log(0)
        return self

    def memory(self, n, what="VmRSS"):
        found = self.alive(n) and re.search(
            what + r":\s+(\d+)", Path(f"/proc/{self.procs[n].pid}/status").read_text()
        )
        return int(found[1]) >> 10 if found else 0

    def stored(self, n):
        return int(sp.run(["du", "-sm", self.data(n)], capture_output=True, text=True).stdout.split()[0])

    def load(self, rate=0, most=0, stops=20, only=""):
        self.loads.append(Load(self, os.getpid() * 10 + len(self.loads), rate, most, stops, only))
        return self.loads[-1]

    def close(self):
        for n in self.switches:
            self.disk(n, stalled=0)
        for proc in [*self.procs.values(), *(load.proc for load in self.loads)]:
            proc.kill()
            proc.wait()
        while self.mounts:
            sp.run(["umount", self.mounts.pop()])
        if os.environ.get("KEEP_LOGS") and self.dir.exists():
            sh(f"mkdir -p {os.environ['KEEP_LOGS']} && cp {self.dir}/log* {os.environ['KEEP_LOGS']}")
        shutil.rmtree(self.dir, ignore_errors=True)


class Load:
    def __init__(self, site, *numbers):
        self.proc = sp.Popen(
            [LEDGER, "load", *map(str, numbers)], cwd=site.dir, stdin=sp.PIPE, stdout=sp.PIPE, text=True
        )
        self.proc.stdout.readline()
        self.seconds, self.taken = [], 0
        self.reader = threading.Thread(
            target=lambda: [self.seconds.append(json.loads(line)) for line in self.proc.stdout], daemon=True
        )
        self.reader.start()

    def take(self, wait=0):
        """The outcomes since the last call."""
        time.sleep(wait)
        new, self.taken = self.seconds[self.taken :], len(self.seconds)
        return dict(sorted(sum(map(collections.Counter, new), collections.Counter()).items()))

    def finish(self):
        """Compares what each actor ran with what its senders were told."""
        self.proc.stdin.close()
        self.reader.join(150)
        return self.seconds[-1]
