#!/usr/bin/env python3
"""Every host reboots while a message with a 12 s deadline waits, and its sender is gone. That is `time_lost`.
--control keeps the boots."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    site = Site()
    site.write("rules.toml", 'history = ["locked"]\n' + site.read("rules.toml"))
    site.up(0, 1, 2)
    sender = site.spawn("send")
    sender.say(
        {
            "to": "crane/0",
            "kind": "locked",
            "message": {"container": "A"},
            "release_ms": 6000,
            "within_ms": 12_000,
        }
    )
    need(until(lambda: site.inspect("crane/0")["waiting_count"], 5), "it does not wait")
    sender.kill()
    site.stop(0, 1, 2)
    CONTROL or site.reboot(0, 1, 2)
    site.up(0, 1, 2)
    print("inspect:", [it for it in site.must("inspect", "crane/0").splitlines() if "waiting" in it])
    events = until(
        lambda: [it for it in site.history("--actor", "crane/0") if it.get("kind") == "locked"], 20
    )
    need(events, "no record")
    print("history:", {key: events[0].get(key) for key in ("outcome", "reason", "took_ms", "text")})
    return events[0]["outcome"] != "delivered" and events[0]["reason"] != "time_lost"


main(has_bug)
