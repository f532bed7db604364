"""The rig with ledger.rs as its program, and a file system for each node that can fill, hang or lose power."""

import collections
import fcntl
import mmap
import re
import struct
import sys
from pathlib import Path

sys.path.insert(0, "testing/bugs/turns")
from rig import *

MB = 1 << 20
SWITCHES = ["delay_us", "stalled"]
# Nodes run as under the unit, so the blocks that ext4 keeps for root are not theirs.
USER = ["setpriv", "--reuid=7400", "--regid=7400", "--clear-groups"]


class Site(Cluster):
    """Each node's file system has `disks` MB."""

    def __init__(
        self, nodes=3, cranes=3, planners=3, settings="", disks=400, kind="tmpfs", placement="triples"
    ):
        self.kind, self.switches, self.mounts = kind, {}, []
        entries = f"[[actors]]\ntype = 'crane'\ncount = {cranes}\nequipment = true\n"
        entries += f"[[actors]]\ntype = 'planner'\ncount = {planners}\n"
        head = f"placement = '{placement}'\n[settings]\n{settings}"
        super().__init__(entries, zones=("main",) * nodes, head=head, start=False)
        self.binary = shutil.copy(self.binary, self.dir)
        # A node that has booted has a namespace of its own, which must let go of a volume too.
        sh("mount --make-shared /dev/shm")
        sh(f"cc -O2 -shared -fPIC -o {self.dir}/disk.so testing/bugs/disks/disk.c")
        for n in range(nodes):
            with open(f"{self.dir}/disk-{n}", "w+b") as file:
                file.truncate(16)
                self.switches[n] = mmap.mmap(file.fileno(), 16)
            self.volume(n).mkdir()
            if kind == "tmpfs":
                sh(f"mount -t tmpfs -o size={disks}m tmpfs {self.volume(n)}")
            else:
                image = f"{self.dir}/image-{n}"
                sh(f"truncate -s {disks}M {image} && mkfs.ext4 -q -b 4096 {image}")
                sh(f"mount -o loop {image} {self.volume(n)}")
            self.mounts.append(self.volume(n))
        sh(f"chown -R 7400 {self.dir}")
        self.start(*range(nodes))
        self.healthy()

    def volume(self, n):
        return Path(self.dir, f"volume-{n}")

    def data(self, n):
        return self.volume(n) / "data"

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
        self.pause(*nodes)
        for n in nodes:
            volume = os.open(self.volume(n), os.O_RDONLY)
            assert (
                self.kind == "ext4"
                and self.volume(n) in self.mounts
                and os.major(os.fstat(volume).st_dev) == 7
            )
            fcntl.ioctl(volume, 0x8004587D, struct.pack("I", 2))
            os.close(volume)
        self.kill(*nodes)
        for n in nodes:
            sh(f"umount {self.volume(n)} && mount -o loop {self.dir}/image-{n} {self.volume(n)}")
            self.boot(n)

    def start(self, *nodes):
        for n in nodes:
            preload = ["env", f"LD_PRELOAD={self.dir}/disk.so", f"DISK={self.dir}/disk-{n}"]
            super().start(n, prefix=[*USER, *preload], args=["--data", self.data(n)])

    def memory(self, n):
        """The most that it has had, in MB."""
        found = self.is_alive(n) and re.search(
            r"VmHWM:\s+(\d+)", Path(f"/proc/{self.nodes[n].pid}/status").read_text()
        )
        return int(found[1]) >> 10 if found else 0

    def close(self):
        self.kill(*self.nodes)
        while self.mounts:
            subprocess.run(["umount", self.mounts.pop()])
        super().close()


class Load:
    def __init__(self, site, rate, most):
        """Sends `rate` messages a second, which write up to `most` bytes, and 20 stops."""
        words = ["load", *map(str, (os.getpid(), rate, most, 20)), ""]
        self.proc = site.spawn(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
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
