#!/usr/bin/env python3
"""An idle cluster gets ordered groups of 4,096 cheap turns, or of the size that is given, one at a time for 25 s. A button
stops three other machines all the while, 150 times a second, within 20 ms. A second cluster on the same cores gets the same
stops and groups of 64, and so shows what the host's noise costs. Fails if the first has ten more takeovers, and over twice
as many. --control sends both groups of 64."""

import sys
from collections import Counter

sys.path.insert(0, "testing/bugs/turns")
from rig import *

SIZE = 64 if CONTROL else int(next(filter(str.isdigit, sys.argv), 4096))


class Side(Cluster):
    def __init__(self, net, size):
        self.net, self.size, self.sent = net, size, {}
        super().__init__('[[actors]]\ntype = "meter"\ncount = 4200\nequipment = true\n')
        self.sender, self.stops = Button(self), Button(self)
        members = [dict(to=f"meter/{n}", kind="reading", message=dict(text="", flaw="")) for n in range(size)]
        self.group = json.dumps(dict(ordered=members, priority="control", within_ms=30_000))

    def ip(self, n):
        return f"127.0.{self.net}.{n + 1}"

    def takeovers(self):
        return sum(it["takeovers"] for it in self.status()["nodes"])

    def step(self, n):
        if self.sender.lines in self.sender.out:
            self.sent[self.sender.write(self.group)] = now()
        self.stops.post(f"meter/{4197 + n % 3}", "stop", within=20)

    def report(self, before):
        self.stops.sync()
        changes, out = self.takeovers() - before, self.sender.out
        stops = Counter(it[0]["outcome"] for it in self.stops.out.values() if "outcome" in it[0])
        ended = [
            f"{out[n][0]['outcome']} after {out[n][0]['at'] - at:.1f} s"
            for n, at in self.sent.items()
            if n in out
        ]
        say(
            f"groups of {self.size}: {changes} takeovers. Stops: {dict(stops)}. Of {len(self.sent)} groups, first {ended[:3]}"
        )
        return changes


def test():
    sides = Side(1, SIZE), Side(2, 64)
    sleep(1)
    before, began, n = [it.takeovers() for it in sides], now(), 0
    while now() - began < 25:
        for side in sides:
            side.step(n)
        n += 1
        sleep(0.0066)
    large, small = (it.report(count) for it, count in zip(sides, before))
    return large >= small + 10 and large > 2 * small


main(test, "meters")
