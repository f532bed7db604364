#!/usr/bin/env python3
"""A planner broadcasts 1 KB of bulk to 20,000 desks. In its next turn it sends a crane a stop with 20 ms.
--control has another planner of the same shard send the stop."""

import sys

sys.dont_write_bytecode = True
from desks import *


def has_bug():
    numbers = [int(it) for it in sys.argv[1:] if it.isdigit()]
    desks, size = numbers or (20000, 1000)
    site = start(desks)
    node = lambda n: site.inspect(f"desk/{n}")["shard"]
    stopper = next(n for n in range(1, 50) if node(n) == node(0)) if CONTROL else 0
    client, failed = site.spawn("send"), 0
    for _ in range(5):
        del client.lines[:]
        client.say(plan(part("broadcast", bytes=size)))
        while not client.lines:
            time.sleep(0.0005)
        client.say(plan(part("stop", priority="safety", within_ms=20, told=True), to=f"desk/{stopper}"))
        time.sleep(2.5)
        seen = ask(site, stopper)
        print([word(it) for it in client.lines], seen)
        failed += not any(it.startswith("stop Delivered") for it in seen["reports"])
    print("stops that the crane ran:", site.latch("crane/0"))
    return failed >= 3


main(has_bug)
