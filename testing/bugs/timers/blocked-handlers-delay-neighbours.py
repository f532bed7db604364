#!/usr/bin/env python3
"""Handlers that block hold up the node's own thread for 12 ms each. Live leaders are deposed, and neighbours' messages fail.

One broadcast has 40 actors wait for 3 s each, far past their budget. Meanwhile control messages with 20 ms to go are sent
to an actor of the same shard that has no part in it.
  --any       one failed message or one takeover is enough, in up to three clusters. Otherwise it takes nine messages
  --control   the broadcast's handlers return at once
"""

from rig import *


def once():
    members = ", ".join(f'"rig/{n}"' for n in range(40))
    c = Cluster(rigs(41, 'node = "n0"') + MOTORS + f'[[set]]\nname = "yard"\nmembers = [{members}]\n')
    b, other = Button(c), Button(c)
    other.do("rig/40", "")
    sleep(1)
    earlier = len(logged(c, 'event="takeover"'))
    b.post("yard", "plain", {"then": "" if CONTROL else "spend 3000"}, "control", 30000, "broadcast")
    began, sent = now(), []
    while now() < began + 2.5:
        sent.append(other.post("rig/40", "beat", None, "control", 20))
        sleep(0.05)
    other.sync()
    failed = [
        said.get("reason", said["outcome"])
        for it in sent
        if (said := other.out[it][0])["outcome"] != "delivered"
    ]
    say(
        f"{len(failed)} of {len(sent)} messages to rig/40 failed",
        set(failed) or "",
        "| takeovers:",
        len(logged(c, 'event="takeover"')),
    )
    if "--any" in sys.argv:
        deposed = len(logged(c, 'event="takeover"')) > earlier
        c.close()
        return bool(failed) or deposed
    return len(failed) > 8


main(lambda: any(once() for _ in range(3 if "--any" in sys.argv else 1)))
