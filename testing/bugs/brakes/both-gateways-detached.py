#!/usr/bin/env python3
"""Two gateways start together on an endpoint that two shards command, and both are detached. The stock binary.

With --control the second starts once the first is attached.
"""

from rig import *

ENTRIES = "".join(
    f'[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nzone = "{zone}"\n' for zone in "ab"
)


def test():
    c, none = (
        Cluster(
            stock(), ENTRIES + '[[endpoint]]\nname = "gate"\nfrom = ["crane"]\n', "# none", zones="aaabbb"
        ),
        0,
    )
    for _ in range(100):
        pair = [Gateway(c, "gate", wait=CONTROL), Gateway(c, "gate", wait=False)]
        sleep(0.4)
        none += all(gateway.proc.poll() is not None for gateway in pair)
        for gateway in pair:
            gateway.proc.kill()
    say(none, "of 100 pairs left the endpoint with no gateway")
    return none


main(test)
