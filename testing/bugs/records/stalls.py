"""What stalls.rs recorded. Times are in nanoseconds."""

from bisect import bisect_right

# The watcher sees a stall up to one period after its end.
PERIOD = 10_000_000


class Stalls:
    def __init__(self, stalls):
        self.stalls = sorted(stalls, key=lambda it: it[1])
        self.longest = max((at - since for since, at in self.stalls), default=0)

    def within(self, since, until):
        """At most how long some thread or other waited for a core between these times."""
        first, last = (
            bisect_right(self.stalls, it, key=lambda it: it[1])
            for it in (since, until + self.longest + PERIOD)
        )
        lost, reached = 0, since
        for start, end in sorted(self.stalls[first:last]):
            end = min(end, until + PERIOD)
            lost, reached = lost + max(0, end - max(start, reached)), max(reached, end)
        return lost
