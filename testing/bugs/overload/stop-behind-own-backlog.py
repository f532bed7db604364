#!/usr/bin/env python3
"""A stop from a sender that has a backlog at the same crane is late or never runs. No fault.

Five times, each on another crane: a client queues N bulk messages of 40 us with 20 s to go, and then sends that
crane a 20 ms stop. The stop should supersede the backlog, and wait for at most 40% of its deadline.
  --count N   the backlog (50,000)
  --control   the stop comes from another sender of the same client
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def test():
    n = int(sys.argv[sys.argv.index("--count") + 1]) if "--count" in sys.argv else 50000
    failed = 0
    with Cluster() as cluster:
        _gate = cluster.spawn("gate", "100", "hoist/0-11")
        for crane in (0, 4, 8, 1, 5):
            # Enough is sent that N are still waiting when the stop comes.
            flows = cluster.load(
                [
                    f"name=backlog,senders=0,to=crane/{crane},prio=bulk,kind=60us,spin=40,burst={(n + 12000) // 40},every=10,for=0.4,within=20000",
                    f"name=stop,senders={int(CONTROL)},to=crane/{crane},kind=stop,prio=safety,within=20,start=0.6,for=0.001",
                ]
            )
            stop = flows["stop"]
            print(
                f"  crane/{crane}: backlog {flows['backlog']['final']}; stop {stop['first']} then {stop['final']}, after {stop['ms'][2]} ms"
            )
            failed += "delivered" not in stop["final"]
            time.sleep(2)
        print(
            f"  {failed} of 5 stops never ran; takeovers: {cluster.takeovers()}; waited {cluster.waits_since()} ms for a core"
        )
    return failed >= 2


main(test)
