#!/usr/bin/env python3
"""An actor whose `Drop` blocks for 3 s retires. That stops its leader's whole node, and then the next leader's.

Meanwhile 20 ms safety messages go to rig/1, in another shard.
  --brief     it blocks for 400 ms
  --control   the handler blocks for as long instead, and then retires
"""

from rig import *


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(1, 'node = "n1"') + MOTORS)
    b, button = Button(c), Button(c)
    b.do("rig/0", "note born")
    button.must("rig/1", "urgent", within=1000)
    sleep(1)
    step, ms = "spend" if CONTROL else "flush-at-drop", 400 if "--brief" in sys.argv else 3000
    line = b.post("rig/0", "plain", {"then": f"{step} {ms}; retire"}, "control", 60000)
    began, sent = now(), []
    while now() < began + 10:
        sent.append((now() - began, button.post("rig/1", "urgent", within=20)))
        sleep(0.1)
    button.sync()
    failed = [at for at, it in sent if button.out[it][0]["outcome"] != "delivered"]
    say(
        f"{len(failed)} of {len(sent)} safety messages to rig/1 failed",
        *[f"from {failed[0]:.1f} to {failed[-1]:.1f} s"] if failed else [],
    )
    say(
        "takeovers:",
        len(logged(c, 'event="takeover"')),
        "| nodes that ended:",
        ended(c),
        "| the message:",
        [it["outcome"] for it in b.out.get(line, [])],
    )
    return len(failed) > 10


main(test)
