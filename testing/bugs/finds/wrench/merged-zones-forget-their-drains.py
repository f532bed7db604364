#!/usr/bin/env python3
"""After a zone has retired into another, shards move onto a node that was drained, and that "may be stopped".

Retiring the east's nodes puts a replica on the west's drained node, although a free one is there. The operator stops the
drained node, as `drain` has allowed.

  --no-shard  one zone has only spares when its node is drained, so the order is stored nowhere. `apply` adds an actor.
  --control   the node is drained after the zones are one, or after the actor was added.
"""

import sys

from common import *


def test():
    no_shard = "--no-shard" in sys.argv
    entries = rigs(1, 'node = "n0"') + ("" if no_shard else rigs(1, 'node = "n4"'))
    c = Cluster(entries, zones=("east",) * 3 + ("west",) * 4)
    drain = lambda: say(must(c, "drain", "n3").strip())
    if not CONTROL:
        drain()
    say(apply(c, rigs(1, 'zone = "west"') if no_shard else '[[retired]]\nzone = "east"\ninto = "west"\n'))
    if CONTROL:
        drain()
    if not no_shard:
        text = must(c, "layout")
        for n in range(3):
            text = text.replace(f'name = "n{n}"\n', f'name = "n{n}"\nretired = true\n')
        c.write("new.toml", text)
        say(must(c, "apply", "-c", "new.toml"))
    sleep(10)
    members = [it["members"] for it in c.status()["shards"]]
    say("10 s later the shards are on", members)
    return any("n3" in it for it in members)


main(test)
