#!/usr/bin/env python3
"""After four hung safety turns of an actor, its sound stops are missed for about 9 s, though a healthy replica could run them.

The first hang moves the shard. The other three use up the new leader's threads for that actor. No trip is declared.
It does not show in every cluster, so it tries up to five.
  --control   two turns hang
"""

from rig import *


def once():
    c = Cluster(rigs(2, 'node = "n0"') + MOTORS)
    b, gateway = Button(c), Gateway(c, "motor/0")
    sleep(1)
    for _ in range(2 if CONTROL else 4):
        b.send("rig/0", "urgent", {"then": "hang"}, within=100)
        sleep(0.3)
    began, words = now(), []
    while now() < began + 2 or words[-1][1] != "delivered" and now() < began + 20:
        said = b.send("rig/0", "stop", within=200)[0]
        words.append((now() - began, said.get("reason", said["outcome"])))
        sleep(0.2)
    failed = [(at, word) for at, word in words if word != "delivered"]
    say(
        f"{len(failed)} of {len(words)} sound stops failed",
        *[{it for _, it in failed}, f"until {failed[-1][0]:.1f} s"] if failed else [],
        "| the gateway's first word:",
        *gateway.show(began).split()[:1],
    )
    c.close()
    return len(failed) > 2


main(lambda: any(once() for _ in range(5)))
