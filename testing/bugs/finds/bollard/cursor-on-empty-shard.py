#!/usr/bin/env python3
"""A display polls with `--latest --no-follow --cursor` while its shard has no record. An actor then publishes and retires,
and other topics fill the ring. The next poll must give that record.

With `--control` the shard had one record at the first poll."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    c = Cluster(rigs(2, 'node = "n0"') + MOTORS)
    b = Button(c)

    def poll(*more):
        done = c.run("subscribe", "jobs", "--no-follow", *more)
        need(done.returncode == 0, done.stderr)
        return done.stdout

    if CONTROL:
        b.do("rig/1", "publish noise first")
    poll("--latest", "--cursor", "cursor")
    b.do("rig/0", "publish jobs done")
    b.do("rig/0", "retire")
    b.do("rig/1", "grow 32000")
    for _ in range(300):
        b.do("rig/1", "publish noise x")
    sleep(2)
    need("done" in poll(), "the record")
    return "done" not in poll("--latest", "--cursor", "cursor")


main(test)
