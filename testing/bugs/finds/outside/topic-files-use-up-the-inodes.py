#!/usr/bin/env python3
"""Each node has the disk that the manual asks for, made with `mkfs.ext4 -T largefile`. Forty topics are published to.

A machine in another shard must still take control messages. If the topics' own shard stands still, it must go on once
the operator lowers the retention with `apply`, as the manual says.
--control: ext4's default number of inodes.
"""

from common import *

TOPICS = [f"moves/{n}" for n in range(40)]


def test():
    settings = '[settings]\ntopic_mib = 4\nkeep_records_for = "7d"\n'
    c = Cluster(clerks() + HOISTS, TRIP, head=settings, start=False)
    for n in range(3):
        sh(f"cd {c.dir} && mkdir -p data/n{n} && truncate -s 750M {n}.img")
        sh(
            f"cd {c.dir} && mkfs.ext4 -q -b 4096 -m 0 {'' if CONTROL else '-T largefile'} {n}.img && mount -o loop {n}.img data/n{n}"
        )
    try:
        return run(c)
    finally:
        sh(f"umount -l {c.dir}/data/n?")


def run(c):
    def look(when):
        room = os.statvfs(f"{c.dir}/data/n0")
        say(
            f"{when}: n0 has {len(files(c, 0))} topic files, {room.f_favail} inodes and {room.f_bavail >> 8} MiB free."
        )
        lines = [
            job("clerk/0", "probe", within=1000),
            dict(job("hoist/0", "probe", within=1000), priority="control"),
        ]
        lines.append(dict(to="hoist/1", kind="stop", message={}, priority="safety", within_ms=1000))
        said = [it.get("outcome") for it in send(c, lines)]
        say(f"  A job is {said[0]}, a machine's control message {said[1]}, and a stop {said[2]}.")
        return [it == "delivered" for it in said]

    c.start(0, 1, 2)
    c.healthy()
    delivered, progressed = 0, now()
    while delivered < 1200 and now() < progressed + 6:
        said = send(
            c, [job("clerk/0", n, *TOPICS, bytes=3000, within=2000) for n in range(8)], "--window", "4"
        )
        if more := sum(it.get("outcome") == "delivered" for it in said):
            delivered, progressed = delivered + more, now()
    works, *machines_work = look("After the load")
    if not works:
        c.edit("cluster.toml", '"7d"', '"1s"')
        need(c.run("apply").returncode == 0, "no apply")
        sleep(15)
        works = all(look("15 s after the retention was lowered to 1 s"))
    if not works:
        c.down()
        c.start(0, 1, 2)
        sleep(10)
        look("10 s after a restart of all nodes")
    return not (works and all(machines_work))


main(test)
