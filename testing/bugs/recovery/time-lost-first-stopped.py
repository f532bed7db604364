#!/usr/bin/env python3
"""All nodes get a SIGTERM, node-2 a little before the others (2.5 s, or the first argument). Only the hosts of node-0 and
node-1 reboot. An accepted message has time left. --control stops node-2 that much after the others.

With --late node-2 starts 2 s after the other two, and not before them. It is back well before the message's release."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    gap = next((float(it) for it in sys.argv[1:] if it[0].isdigit()), 2.5)
    site = Site()
    site.write("rules.toml", 'history = ["locked"]\n' + site.read("rules.toml"))
    site.up(0, 1, 2)
    sender, began = site.spawn("send"), time.time()
    sender.say(
        {
            "to": "crane/0",
            "kind": "locked",
            "message": {"container": "A"},
            "release_ms": 10_000,
            "within_ms": 16_000,
        }
    )
    need(until(lambda: site.inspect("crane/0")["waiting_count"], 5), "it does not wait")
    sender.kill()
    first, last = ((0, 1), (2,)) if CONTROL else ((2,), (0, 1))
    site.stop(*first)
    time.sleep(gap)
    site.stop(*last)
    site.reboot(0, 1)
    if "--late" in sys.argv and not CONTROL:
        site.start(0, 1)
        time.sleep(2)
        site.up(2)
        need(site.ready(0, 1), "the pair is not ready")
        need(time.time() < began + 14, "the nodes came back too late for the message")
    else:
        site.start(2)
        time.sleep(0.5)
        site.up(0, 1)
    time.sleep(max(0, began + 11.5 - time.time()))
    ran = lambda: [it for it in site.history("--actor", "crane/0") if it.get("kind") == "locked"]
    until(ran, 12)
    print("history:", [it["text"] for it in ran()])
    site.show("inspect", "crane/0")
    return [it["outcome"] for it in ran()] != ["delivered"]


main(has_bug)
