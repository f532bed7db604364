#!/usr/bin/env python3
"""A turn sends thousands and publishes one record. A `subscribe --no-follow` that starts after `Delivered` must have it. `--control`: 1,000 sends."""

from common import *


def test():
    c = ledgers(1000 if CONTROL else option("--fans", 30000))
    b, wrong = Button(c), 0
    sleep(0.5)

    def read():
        done = c.run("subscribe", "turns/*", "--actor", "crane/0", "--no-follow")
        need(done.returncode == 0, done.stderr)
        return len(done.stdout.splitlines())

    for n in range(1, 7):
        before = read()
        told = b.send("crane/0", "pulse", {"id": n, "key": "0"}, "control", 9000)[-1]
        after = read()
        sleep(2)
        say(told.get("outcome"), "new records at once:", after - before, "and 2 s later:", read() - before)
        wrong += told.get("outcome") == "delivered" and after == before
    return wrong


main(test, "ledgers")
