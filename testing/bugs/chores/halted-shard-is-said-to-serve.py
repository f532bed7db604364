#!/usr/bin/env python3
"""A shard that can commit nothing without a dead node "serves" by `status`, and `go-on-without` refuses to act.

It passes if no shard halts, or if `status` says so and `go-on-without --accept-loss` ends the halt.

--restart   as in one-death-before-a-move-halts-shard.py
--control   the node ends after the move
"""

from moves import *


def test():
    if not (found := halted()):
        return False
    c, b, dead = found
    seen = shard(c)
    say("status:", c.run("status").stdout.splitlines()[0], seen["trouble"])
    for args in (["drain", f"n{dead}"], ["go-on-without", f"n{dead}", "--accept-loss"]):
        ran = c.run(*args, "--timeout", "5")
        say(args, "exits with", ran.returncode, " ".join(ran.stderr.split())[:90])
    outcomes = stops(b)
    say("stops:", outcomes)
    return "serving" in seen["trouble"] or "delivered" not in outcomes


main(test)
