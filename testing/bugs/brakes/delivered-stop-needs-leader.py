#!/usr/bin/env python3
"""After a blackout, two running replicas hold a `Delivered` stop's command, and tell the gateway nothing.

The stock binary and quay. The gateway's link is down while a stop is delivered. All three nodes are killed, two start
again, and the link returns. The gateway is watched for 10 s. With --control the third node starts too.
"""

from rig import *


def test():
    c = Cluster(stock())
    gateway, operator = Gateway(c, "hoist/0"), Button(c)
    c.cut_client(gateway)
    say(operator.must("crane/0", "stop"))
    sleep(0.3)
    c.kill(0, 1, 2)
    for n in range(3 if CONTROL else 2):
        c.start(n)
    sleep(0.5)
    healed = now()
    c.heal()
    sleep(10)
    say("since the link returned:", gateway.show(healed))
    return not gateway.since(healed)


main(test)
