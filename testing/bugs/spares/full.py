"""The rig of testing/bugs/disks, with nodes that run as a user of their own on ext4 with mkfs's defaults."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("testing/bugs/disks"))
from rig import *

USER = ["setpriv", "--reuid=7400", "--regid=7400", "--clear-groups"]


class UserSite(Site):
    def __init__(self, disks=400, kind="ext4", **more):
        super().__init__(disks=disks, kind=kind, options="-m 5" * (kind == "ext4"), **more)
        shutil.copy(LEDGER, self.dir / "ledger")
        sh(f"chown -R 7400 {self.dir}")

    def start(self, *nodes):
        for n in nodes or self.nodes:
            with open(self.dir / f"logs-{n}", "a") as earlier:
                earlier.write(self.log(n) + f"--- start at {time.time() - self.began:.1f}\n")
            log = open(self.dir / f"log-{n}", "w")
            env = {
                "LD_PRELOAD": f"{self.dir}/disk.so",
                "DISK": f"{self.dir}/disk-{n}",
                "BOOT": f"{self.dir}/boot-{n}",
            }
            self.procs[n] = sp.Popen(
                [*USER, self.dir / "ledger", "node", f"node-{n}", "--data", self.data(n)],
                cwd=self.dir,
                env={**os.environ, **env},
                stdout=log,
                stderr=log,
                stdin=sp.DEVNULL,
            )

    def root_fills(self, n):
        """A program of root's writes until the disk is full, once."""
        assert self.volume(n) in self.mounts
        with open(self.volume(n) / "filler", "ab", buffering=0) as file:
            for step in 16 * MB, MB, 4096:
                try:
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    pass

    def files(self, n):
        """For each pool, the number and KiB of each kind of file."""
        found = {}
        for pool in "equipment", "planning":
            sizes = collections.defaultdict(list)
            for file in os.scandir(self.data(n) / pool):
                try:
                    sizes[re.sub(r"^shard.*\.|-.*", "", file.name)].append(file.stat().st_size >> 10)
                except OSError:
                    pass
            found[pool] = ", ".join(f"{len(it)} {kind} {sum(it)}K" for kind, it in sorted(sizes.items()))
        return found

    def stops(self, first, count, latch=0, cranes=1, within="500ms"):
        lines = "".join(
            json.dumps(
                {
                    "to": f"crane/{seq % cranes}",
                    "kind": "stop",
                    "message": {"from": 1, "seq": seq // cranes, "latch": latch},
                }
            )
            + "\n"
            for seq in range(first, first + count)
        )
        said = sp.run(
            [LEDGER, "send", "--priority", "safety", "--within", within, "--window", "16"],
            cwd=self.dir,
            input=lines,
            capture_output=True,
            text=True,
        ).stdout
        return collections.Counter(re.findall(r'"outcome": ?"(\w+)"', said))
