#!/usr/bin/env python3
"""Nodes run as a user of their own, as under the unit, on ext4 with mkfs's defaults. A program of root's fills their disks
once. Then one node is killed and started again. --control: an ordinary user's program fills them. Run it as root."""

from rig import *

USER = lambda uid: ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]


def test():
    site = Site()
    sh("mount", "--bind", BINARY, site.write("tidegate", ""))
    site.mounts.append(site.dir / "tidegate")
    site.dir.chmod(0o755)
    sh("chown", "-R", "7400", site.dir / "keys")
    disks = [site.dir / f"disk-{n}" for n in range(3)]
    for disk in disks:
        disk.mkdir()
        sh("truncate", "-s", "600M", f"{disk}.image")
        sh("mkfs.ext4", "-q", "-b", "4096", f"{disk}.image")
        sh("mount", "-o", "loop", f"{disk}.image", disk)
        site.mounts.append(disk)
        disk.chmod(0o1777)
    site.binary = str(site.dir / "tidegate")
    start = lambda n: site.start(n, "--data", disks[n] / "tidegate", before=USER(7400))
    site.up(start)
    stops = lambda count: site.run(
        "send", *STOP, "--window", 1, stdin='{"to": "crane/0", "kind": "stop"}\n' * count
    ).stdout.count('"delivered"')
    need(stops(20) == 20, "stops fail at first")
    reserve = lambda: (disks[0] / "tidegate/reserve").stat().st_size >> 10
    print("the reserve holds", reserve(), "KiB")
    for disk in disks:
        filler = USER(7401) if CONTROL else []
        free = os.statvfs(disk)
        size = (free.f_bavail if CONTROL else free.f_bfree - 6000) * free.f_frsize - (4 << 20)
        subprocess.run(
            [*filler, "sh", "-c", f"fallocate -l {size} {disk}/other; cat /dev/zero >> {disk}/other"],
            capture_output=True,
        )
    print(stops(20), "of 20 stops are delivered on the full disks")
    is_down = False
    for n in (0, 1):
        site.end(n, signal.SIGKILL)
        start(n)
        until(lambda: site.is_ready(n) or site.nodes[n].poll() is not None, 15)
        print(f"node-{n} starts again:", site.is_ready(n), *site.log(n).splitlines()[-3:])
        is_down |= not site.is_ready(n)
    print("the reserve holds", reserve(), "KiB")
    site.show("send", "crane/0", "stop", *STOP, lines=1)
    return is_down


main(test)
