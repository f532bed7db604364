#!/usr/bin/env python3
"""`up` starts a retired node too, takes its refusal for a failure, and stops the whole cluster.

A zone of four. n0 is replaced by n3 and retired, as docs/operations.md says. All nodes are stopped, and `up` is run.
  --control   n0 is replaced, but not marked `retired`
"""

from common import *


def test():
    c = Cluster(rigs(1, 'node = "n0"'), zones=["main"] * 4)
    if CONTROL:
        c.run("replace", "n0", "--with", "n3", check=True)
    else:
        replace(c, 0, 3)
    c.down()
    log = open(c.dir + "/up.log", "w")
    up = c.spawn(["up"], stdout=log, stderr=log)
    said = lambda: open(c.dir + "/up.log").read()
    wait_for("word from `up`", lambda: up.poll() is not None or "nodes are ready" in said(), 30)
    sleep(1)
    code = up.poll()
    say("`up`", "runs:" if code is None else f"exits with {code}:", " ".join(said().split())[-300:])
    up.terminate(), up.wait()
    return code is not None


main(test)
