#!/usr/bin/env python3
"""A shard carries 250,000 control messages a second, or the rate that is given. One message in another client's burst then
fills its actor with a table of 100 kB, and a later one empties it. With `overflow`, it overflows its stack instead.
Fails if the same load then costs its leader half as much again for each message, twice over. At 800,000 on idle cores,
up to half of it is refused. --control sends the same bursts with no such message."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from loads import *

FLAW = "none" if CONTROL else "overflow" if "overflow" in sys.argv else "table"
RATE = next(filter(str.isdigit, sys.argv), "250000")


def trial(c):
    """The load rests in between, so no backlog can be to blame. None if the leader has changed, which mends it."""
    leader = lambda: c.status()["shards"][0]["leader"]
    first = leader()
    stat = lambda: open(f"/proc/{c.nodes[int(first[1:])].pid}/stat").read().rpartition(")")[2].split()

    def load():
        used = lambda: sum(map(int, stat()[11:13])) / os.sysconf("SC_CLK_TCK")
        before, out = used(), c.run("flood", "reading", RATE, "2", "control", "50", "100").stdout
        rows = [*map(json.loads, out.splitlines())]
        each = (used() - before) * 1e6 / max(1, sum(it["delivered"] for it in rows))
        say(f"{each:.2f} µs a message. Thousands delivered/refused in each second: {show(rows)}")
        sleep(1)
        return each

    before = min(load(), load())
    for flaw in FLAW, "clear":
        say(said := c.run("feed", "100", "40", "50", flaw, "2000").stdout.splitlines()[-1])
        if "Refused" in said:
            return None
    after = min(load(), load())
    return after > 1.5 * before if leader() == first else None


def test():
    results = []
    for _ in range(6):
        results.append(trial(c := Cluster(METERS)))
        c.close()
        if results.count(True) == 2 or results.count(False) == 2:
            return results.count(True) == 2
    raise CannotRun("the cluster is not calm. Give it four idle cores, or a lower rate")


main(test, "meters")
