#!/usr/bin/env python3
"""After a restore from before a full stop, nodes that have kept their layout and nodes that have lost it never talk.

Two of three hosts have lost everything. All are restored with one file and id, and started, the third host first.

  --control    the third has a lead of three seconds.
"""

from common import *


def test():
    c = Cluster(rigs(3) + MOTORS, TRIP)
    sleep(1)
    must(c, "backup", "monday")
    c.edit("cluster.toml", '"main"', '"west"')
    c.change_at_full_stop()
    c.down()
    sh(f"cd {c.dir}; rm -r data/n[01] keys/layouts/*/n[01].*")
    restore = ["restore", "monday", "--id", str(int(time.time())), "--node"]
    for n in (2, 0, 1):
        must(c, *restore, f"n{n}")
    if CONTROL:
        c.start(2)
        sleep(3)
        c.start(0, 1)
    else:
        c.start(2, 0, 1)
    sleep(20)
    say(c.run("status").stdout)
    return not c.is_healthy()


main(test)
