#!/usr/bin/env python3
"""One follower dies just before the other's seat changes. The shard halts until it is back, beside three healthy nodes.

(default)   `drain n1`, and n2 is killed a second later
--restart   a rolling restart by the manual, whose first node was away for `replace_after`
--control   the node ends after the move
"""

from moves import *


def test():
    if not (found := halted()):
        return False
    c, b, _ = found
    sleep(5)
    outcomes = stops(b)
    say("later:", outcomes, shard(c))
    return "delivered" not in outcomes


main(test)
