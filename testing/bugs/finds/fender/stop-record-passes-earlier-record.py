#!/usr/bin/env python3
"""A turn sends thousands and publishes one record. Once that is `Delivered`, the client stops the actor, which publishes too.
The reader must get the turn's record first. `--control` has 1,000 sends, which are not listed."""

import datetime

from common import *


def test():
    c = ledgers(1000 if CONTROL else option("--fans", 8000))
    b, done, began = Button(c), [], []
    sleep(0.5)
    for n in range(1, 7):
        began.append(datetime.datetime.utcnow().isoformat())
        first = b.send("crane/0", "pulse", {"id": n, "key": "0"}, "control", 9000)
        second = b.send("crane/0", "stop", {"id": n}, "safety", 2000)
        done.append([it[-1].get("outcome") for it in (first, second)])
        sleep(1.5)
    said = [
        json.loads(it)
        for it in c.run("subscribe", "turns/*", "--actor", "crane/0", "--no-follow").stdout.splitlines()
    ]
    say(done)
    say([(it["number"], it["topic"], it["time"][17:]) for it in said][:30])
    need(all(it == ["delivered"] * 2 for it in done), "not all delivered")
    wrong = sum(next(it["topic"] for it in said if it["time"] >= at) == "turns/latch" for at in began)
    say(f"the later stop's record came first in {wrong} of 6")
    return wrong


main(test, "ledgers")
