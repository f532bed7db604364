#!/usr/bin/env python3
"""The documented backup and restore, with `cp --sparse=always`. Later another program fills the disks once.
--control: a plain copy."""

from rig import *


def test():
    site = Site()
    for n in range(3):
        disk = site.dir / f"data/node-{n}"
        disk.mkdir(parents=True)
        sh("mount", "-t", "tmpfs", "-o", "size=160m", "disk", disk)
        site.mounts.append(disk)
    start = lambda n: site.start(n, "--data", f"data/node-{n}/own")
    site.up(start)
    for n in range(3):
        site.end(n)
    for n, disk in enumerate(site.mounts):
        copy = site.dir / f"copy-{n}"
        sh("cp", "-a", "--sparse=never" if CONTROL else "--sparse=always", disk / "own", copy)
        shutil.rmtree(disk / "own")
        sh("cp", "-a", "--sparse=never" if CONTROL else "--sparse=auto", copy, disk / "own")
    site.up(start)
    time.sleep(2)
    reserve = (site.mounts[0] / "own/reserve").stat()
    print(f"the reserve is {reserve.st_size >> 10} KiB long, and holds {reserve.st_blocks // 2} KiB")
    for disk in site.mounts:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=4k"], capture_output=True)
    done = site.run("send", *STOP, "--window", 1, stdin='{"to": "crane/0", "kind": "stop"}\n' * 20)
    delivered = done.stdout.count('"delivered"')
    print(f"{delivered} of 20 stops were delivered")
    site.end(0, signal.SIGKILL)
    start(0)
    is_back = until(lambda: site.is_ready(0), 10)
    print("node-0 starts again:", bool(is_back), *site.log(0).splitlines()[-3:], sep="\n")
    return delivered < 20 or not is_back


main(test)
