#!/usr/bin/env python3
"""A host that returns after a restore cannot be restored with the files that are in force, if both lines added actors.

Three of four hosts lose everything, and the fourth, a spare, is off. The three are restored, and get two new machines.

  --empty      the fourth starts with an empty directory, in place of its restore. That works.
  --control    the fourth host has lost its `layouts/` too.
"""

from common import *


def test():
    c = Cluster(rigs(3) + MOTORS, TRIP, start=False)
    c.append_node(3)
    c.start(0, 1, 2, 3)
    c.healthy()
    must(c, "backup", "monday")
    apply(c, rigs(1, 'node = "n0"') + MOTORS)
    c.down()
    for n in range(4 if CONTROL else 3):
        sh(f"cd {c.dir}; rm -r data/n{n} keys/layouts/*/n{n}.*")
    restore = ["restore", "monday", "--id", str(int(time.time())), "--node"]
    for n in range(3):
        must(c, *restore, f"n{n}")
    c.start(0, 1, 2)
    sleep(2)
    c.write("cluster.toml", must(c, "layout"))
    c.release()
    apply(c, '[[actors]]\ntype = "cart"\ncount = 2\nequipment = true\nnode = "n0"\n')
    if "--empty" in sys.argv:
        sh(f"rm -r {c.dir}/data/n3")
    elif (done := c.run(*restore, "n3")).returncode:
        say(done.stderr)
        return True
    for _ in range(2):
        c.start(3)
        sleep(5)
        if not c.is_healthy():
            say(c.read("n3.log")[-900:])
            return True
        c.term(3)


main(test)
