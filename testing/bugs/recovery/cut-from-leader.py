#!/usr/bin/env python3
"""Clients cannot reach the leader of crane/0, but reach both followers, and all nodes reach each other.
--control cuts them off from a follower instead."""

import sys

sys.dont_write_bytecode = True
from collections import Counter

from rig import *


def has_bug():
    site = Site().up(0, 1, 2)
    need(site.healthy(), "not healthy")
    leader = int(site.inspect("crane/0")["node"][-1])
    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/operator.key", marked=True)
    running = site.spawn("send", marked=True)
    locked = lambda n: {
        "to": "crane/0",
        "kind": "locked",
        "message": {"container": f"C{n}"},
        "within_ms": 500,
        "priority": "control",
    }
    ask = {"ask": "crane/0", "kind": "where", "within_ms": 500}
    running.say(locked(0))
    need(until(lambda: running.lines and gateway.lines, 5), "no contact")
    time.sleep(1)
    cut_marked(ip((leader + 1) % 3 if CONTROL else leader))
    del running.lines[:], gateway.lines[:]
    new, lifts = site.spawn("send", marked=True), site.spawn("send")
    _asker = site.spawn("send", marked=True)
    for n in range(20):
        running.say(locked(n)), new.say(locked(n))
        lifts.say(locked(100 + n)), lifts.say({**locked(100 + n), "kind": "lift"})
        time.sleep(1)
    running.say(ask), running.say(ask)
    time.sleep(3)
    count = lambda proc: dict(Counter(map(word, proc.lines)))
    print(
        "a client that was running, 20 sends and 2 questions:",
        count(running),
        [word(it)[:30] for it in running.lines[:20:3]],
    )
    print("a new client, 20 sends:", count(new))
    print("20 lifts from a client that is not cut:", count(lifts), " the gateway got:", count(gateway))
    print("a new client's stop:", site.safety("crane/0", marked=True), " the gateway got:", count(gateway))
    site.show("status")
    return (
        count(new).get("delivered", 0) < 15
        or "answer" not in count(running)
        or count(gateway).get("lift", 0) < 15
    )


main(has_bug)
