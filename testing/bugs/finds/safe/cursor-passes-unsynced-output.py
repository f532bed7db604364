#!/usr/bin/env python3
"""`history --follow --cursor C >> FILE` syncs its cursor and never its lines. A power cut of the reader's host loses them.

The volume is an ext4 image of this script's own.

  --control  `--append FILE` in place of `>> FILE`.
"""

import fcntl
import struct
import sys

from common import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    sh(
        f"cd {c.dir}; mkdir v; truncate -s 64M image; mkfs.ext4 -q image; mount -o loop image v; touch v/events; sync -f v"
    )
    try:

        def copy(*more):
            args = [
                "history",
                "--json",
                "--cursor",
                "v/cursor",
                *more,
                *(["--append", "v/events"] if CONTROL else []),
            ]
            with open(f"{c.dir}/v/events", "a") as events:
                return c.spawn(args, stdout=events)

        feed, button = copy("--follow"), Button(c)
        for _ in range(20):
            button.must("rig/0", "stop", within=1000)
            sleep(0.05)
        sleep(1)
        volume = os.open(f"{c.dir}/v", os.O_RDONLY)
        need(os.major(os.fstat(volume).st_dev) == 7, "not the script's own image")
        fcntl.ioctl(volume, 0x8004587D, struct.pack("I", 2))  # Shut down, and flush nothing.
        os.close(volume)
        feed.kill()
        feed.wait()
        sh(f"cd {c.dir}; umount v; mount -o loop image v")
        say("the next run exits with", copy().wait())
        ids = lambda text: {
            json.loads(line)["id"]
            for line in text.splitlines()
            if line.startswith("{") and line.endswith("}")
        }
        kept, all = ids(c.read("v/events")), ids(must(c, "history", "--json"))
        say(
            f"the file lacks {len(all - kept)} of {len(all)} events; gaps:", c.read("v/events").count('"gap"')
        )
        return bool(all - kept)
    finally:
        subprocess.run(["umount", "-l", f"{c.dir}/v"])


main(test)
