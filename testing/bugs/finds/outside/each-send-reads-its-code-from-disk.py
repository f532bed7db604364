#!/usr/bin/env python3
"""A button's host has the program on an ext4 without large folios, as every ext4 is before Linux 6.16.

`data=journal` makes a newer kernel's ext4 like that. The program has run three times, so all of it is cached.
Then the disk stalls for 3 s, and the button runs `send`. Its stop must brake within a second, or be called late.
--control: the ext4 has large folios. This needs Linux 6.16, or else it uses a disk that does not stall.
"""

import threading

from common import *
from slowdisk import Disk

STOP = ["send", "hoist/0", "stop", "--priority", "safety", "--within", "300ms", "--braked"]


def test():
    c = Cluster(HOISTS, TRIP)
    gateway = rig.Gateway(c, "motor/0")
    size = os.path.getsize(c.binary) // (1 << 20) + 80
    sh(
        f"cd {c.dir} && mkdir root fuse usr && cp {c.binary} root/tidegate && mkfs.ext4 -q -b 4096 -d root image {size}M"
    )
    disk = Disk(f"{c.dir}/image", f"{c.dir}/fuse")
    sh(f"cd {c.dir} && mount -o loop,ro{',data=journal' * (not CONTROL)} fuse/disk usr")
    try:
        return run(c, gateway, disk)
    finally:
        disk.spins.set()
        sh(f"cd {c.dir} && umount -l usr fuse")


def run(c, gateway, disk):
    def press():
        wait_for(
            "resume",
            lambda: (
                c.run("send", "hoist/0", "resume", "--priority", "safety", "--within", "2s").returncode == 0
            ),
        )
        sleep(0.3)
        read, pressed = disk.read_bytes, now()
        done = subprocess.run([f"{c.dir}/usr/tidegate", *STOP], cwd=c.dir, capture_output=True, text=True)
        wait_for("brake", lambda: gateway.since(pressed))
        took = next(at for at, _ in gateway.events if at >= pressed) - pressed
        say(
            f"It read {(disk.read_bytes - read) >> 10} KiB, braked after {took * 1000:.0f} ms, and exits with {done.returncode}:",
            " ".join(done.stdout.split()),
        )
        return took > 1 and done.returncode == 0

    for _ in range(3):
        press()
    say("The disk reads 20 MB a second, as a memory card does.")
    disk.seconds_per_mib = 0.05
    press()
    say("The disk stalls.")
    if not CONTROL or tuple(map(int, os.uname().release.split("-")[0].split(".")[:2])) >= (6, 16):
        disk.spins.clear()
    threading.Timer(3.3, disk.spins.set).start()
    return press()


main(test)
