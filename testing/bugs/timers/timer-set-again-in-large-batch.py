#!/usr/bin/env python3
"""A timer's turn changes 100 KB, and a message in the same batch sets that timer again, for 20 ms. Nothing is cancelled.

The new timer runs twice, and both turns count. A slow turn before them is only there so that both wait, and share a batch.
  --early     the new timer sets itself again for an hour, and that one runs at once
  --control   the timer's turn changes 1 KB
"""

from rig import *


def test():
    c = Cluster(rigs(10) + MOTORS)
    b, wrong, tried = Button(c), 0, 0
    again = "note ring; timer plain 3600000 | note hour" if "--early" in sys.argv else "note ring"
    for n in range(10):
        b.post(
            f"rig/{n}",
            "plain",
            {"then": f"timer plain 100 | note first; grow {1000 if CONTROL else 100000}"},
            "control",
            3000,
        )
        b.post(f"rig/{n}", "slow", {"then": "spend 300"}, "control", 3000)
        b.post(f"rig/{n}", "plain", {"then": "note set; timer plain 20 | " + again}, "control", 3000)
        sleep(0.6)
        b.sync()
    sleep(1)
    for n in range(10):
        notes = b.where(f"rig/{n}")["notes"]
        say(f"rig/{n}:", *[f"{text}@{at - notes[0][1]:.2f}ms" for text, at in notes])
        tried += [text for text, _ in notes[:2]] == ["first", "set"]
        wrong += len(times(notes, "ring")) > 1 or bool(times(notes, "hour"))
    say(f"{wrong} of {tried} are wrong")
    need(tried, "no timer ran before its message")
    return wrong


main(test)
