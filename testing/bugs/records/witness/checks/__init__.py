"""What all checks share. Times are CLOCK_MONOTONIC, in nanoseconds.

A turn's true start lies between `lo` and `t0`, and its true end is after `t1`. A send's deadline began to run between
`lo` and `hi`. Each check takes the end that favours the runtime."""

from collections import defaultdict

MS = 1_000_000
SAFETY = {"stop", "resume", "ping", "buzz", "disarm", "siren", "halt", "go"}
GROUPS, FAILED, ZONES = {"atomic", "ordered"}, {"refused", "missed"}, ["east", "west"]
UNREPORTED = {"timer", "cancel", "ask"}  # Orders that have no ticket.
BLACKOUTS = {"power_cut", "cell_power_cut", "staggered_reboot"}
# These also fail on a machine with no core to spare, and then get a name that ends in `_in_stall`.
MISSES = {
    *"accepted_missed accepted_group_missed stop_missed no_silence timer_missed_in_calm safety_timer_late".split()
}


class Record:
    def __init__(self, fields):
        self.__dict__ = fields

    def __repr__(self):
        hidden = ("is", "turns", "reports", "send", "turn", "runs", "recipients")
        return str({k: v for k, v in vars(self).items() if k not in hidden and v not in (0, None)})[:460]


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def in_time(*lists):
    return sorted((turn for turns in lists for turn in turns), key=lambda t: t.t0)


def deadline(send):
    return send.hi + send.within * MS


def shard(actor):
    return actor[0], int(actor.split("/")[1]) % 6
