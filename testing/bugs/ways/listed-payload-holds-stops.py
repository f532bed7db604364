#!/usr/bin/env python3
"""An equipment actor's turn sends 2,100 empty notes and then one of 4 MB. A client sends stops with 20 ms to a crane
of the same shard. --control sends the large note first, so that it is logged with its turn."""

import sys

sys.dont_write_bytecode = True
from collections import Counter

from desks import *


def has_bug():
    site = start(30)
    shard = site.inspect("boss/0")["shard"]
    crane = next(it for it in ("crane/0", "crane/1", "crane/2") if site.inspect(it)["shard"] == shard)
    parts = [part("note", 2100, first=2, spread=28), part("note", first=1, bytes=4_000_000)]
    client, button = site.spawn("send"), site.spawn("send")
    time.sleep(1)
    for n in range(2000):
        if n % 250 == 100:
            client.say(plan(*parts[:: -1 if CONTROL else 1], to="boss/0"))
        button.say({"to": crane, "kind": "stop", "priority": "safety", "within_ms": 20})
        time.sleep(0.004)
    time.sleep(1)
    stops = Counter(map(word, button.lines))
    print("plans:", dict(Counter(map(word, client.lines))), " stops:", dict(stops), ask(site, 1))
    return stops["delivered"] < 1996


main(has_bug)
