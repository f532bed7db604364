#!/usr/bin/env python3
"""The volume that a backup is written to hangs, as a dead NFS mount does. The nodes' own disks are sound.

Each node has the disk that the manual asks for. Jobs go on publishing. None may be refused for want of disk.
--control: the volume does not hang.
"""

import os
import subprocess

from common import *

RETAINED_MIB, SHARDS, DISK_MB = 16, 3, 560


def publish(c, round):
    lines = [
        job(f"clerk/{n % SHARDS}", n, "moves", id=f"{round}.{n}", bytes=100_000, repeat=5) for n in range(120)
    ]
    return send(c, lines, "--window", "6")


def test():
    c = Cluster(clerks(SHARDS), head=f"[settings]\ntopic_mib = {RETAINED_MIB}\n", start=False)
    mounts = [f"{c.dir}/data/n{n}" for n in range(3)]
    for path in mounts:
        sh(f"mkdir -p {path} && mount -t tmpfs -o size={DISK_MB * 1000}k,mode=700 tmpfs {path}")
    vault = f"{c.dir}/vault"
    sh(
        f"cd {c.dir} && truncate -s 200M vault.img && mkfs.ext4 -q vault.img && mkdir vault && mount -o loop vault.img vault"
    )
    try:
        return run(c, vault)
    finally:
        subprocess.run(["fsfreeze", "-u", vault], stderr=subprocess.DEVNULL)
        subprocess.run(["umount", "-l", vault, *mounts])


def run(c, vault):
    c.start(0, 1, 2)
    c.healthy()
    for round in range(2):
        publish(c, f"first{round}")
    backup = c.spawn(["backup", "vault/monday.backup"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if CONTROL:
        need(backup.wait(60) == 0, "the backup failed")
    else:
        partial = f"{vault}/monday.backup.partial"
        while not (os.path.exists(partial) and os.path.getsize(partial) > 100_000):
            need(backup.poll() is None, "the backup ended too soon")
        sh(f"fsfreeze -f {vault}")
    used = lambda n: sum(int(it.split(".")[4]) for it in files(c, n)) >> 20
    for round in range(36):
        refused = [it for it in publish(c, round) if it.get("outcome") == "refused"]
        if round % 4 == 0:
            say(
                f"MiB of topic files: {[used(n) for n in range(3)]}, for a retention of {RETAINED_MIB * SHARDS}."
            )
        if len(refused) > 110:
            break
    sleep(10)
    say(f"After ten idle seconds: {[used(n) for n in range(3)]}")
    small = send(c, [job(f"clerk/{n}", "small") for n in range(SHARDS)])
    say("Jobs that publish nothing:", [it.get("detail") or it.get("outcome") for it in small])
    say("`status` names a backup:", "backup" in (status := c.run("status").stdout))
    os.environ.get("SHOW_LOGS") and say(status)
    other = c.run("backup", "tuesday.backup", "--timeout", "3")
    say("A backup to another disk exits with", other.returncode, " ".join(other.stderr.split())[-150:])
    return (
        any(it.get("outcome") == "refused" for it in small)
        or max(map(used, range(3))) > 4 * RETAINED_MIB * SHARDS
    )


main(test)
