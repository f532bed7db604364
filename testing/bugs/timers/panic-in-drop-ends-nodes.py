#!/usr/bin/env python3
"""An actor whose `Drop` panics retires. Its leader's process ends, the next leader runs the turn again, and so on.

rig/0 asserts in `Drop` that it has no work open. One ordinary message, with a minute to go, opens some and retires it.
Nodes that end are started again after a second, as deploy/tidegate.service does. Meanwhile stops go to rig/1, in another shard.
  --stored    it does not retire: the message only sets a saved field that `Drop` asserts on
  --deposed   it does not retire: it keeps its work open, and its leader is paused for a second and so loses the shard
  --control   nothing is opened
"""

from rig import *


def test():
    c = Cluster(rigs(1, 'node = "n0"') + rigs(1, 'node = "n1"') + MOTORS)
    b, button = Button(c), Button(c)
    b.do("rig/0", "note born")
    button.must("rig/1", "stop", within=1000)
    opens = "" if CONTROL else "open-job" if "--stored" in sys.argv else "take-lease"
    line = b.post(
        "rig/0",
        "plain",
        {"then": opens + "; retire" * ({"--stored", "--deposed"}.isdisjoint(sys.argv))},
        "control",
        60000,
    )
    if "--deposed" in sys.argv:
        b.sync()
        c.pause(0)
        sleep(1)
        c.unpause(0)
    began, down, ends, stops = now(), {}, [], []
    while now() < began + 12:
        for n, node in c.nodes.items():
            if node.poll() is not None and n not in down:
                down[n] = now()
                ends.append(f"n{n}@{now() - began:.2f}s")
            elif n in down and now() > down[n] + 1:
                del down[n]
                c.start(n)
        if now() > began + 0.25 * len(stops):
            stops.append(button.post("rig/1", "stop", within=200))
        sleep(0.01)
    button.sync()
    say(f"{len(ends)} ends of a node in 12 s:", *ends)
    say("the message:", [it.get("reason", it["outcome"]) for it in b.out.get(line, [])] or "no outcome yet")
    say(
        sum(button.out[it][0]["outcome"] == "delivered" for it in stops),
        "of",
        len(stops),
        "stops to rig/1 were delivered",
    )
    for text in logged(c, "ERROR")[:2]:
        say(text)
    return ends


main(test)
