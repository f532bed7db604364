#!/usr/bin/env python3
"""Judges a run's records: `judge.py DIRECTORY [--prove] [--strict] [--show CHECK]`."""

import gc
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent.parent))
from checks import MISSES, MS, Record, deadline, grouped
from checks.brakes import Brakes
from checks.later import Later
from checks.messages import Messages
from checks.owed import Owed
from checks.restarts import Restarts
from checks.rules import Rules
from stalls import Stalls

STEPS = """chains gates link deliveries zones outcomes order service permits interlocks gatherings windows demands
    timers questions children history brakes replays resumes stopped_zones
    spent_permits closings latches timer_times stops_timers brake_times failed_resumes
    restarts supersessions starts holds late_turns lone_trips"""
# What a user would expect, but the documents do not promise. These are counted, and fail only a strict run.
UNPROMISED = {
    "moves_after_stop",
    "far_deadline_unreported",
    "stop_missed_in_one_failure",
    "time_lost_though_sender_ran",
}


def load(directory):
    gc.disable()
    records = defaultdict(list)
    for path in Path(directory, "records").iterdir():
        for fields in json.loads("[" + ",".join(path.read_text().split("\n")[:-1]) + "]"):
            records[fields["is"]].append(Record(fields))
    return records


def spread(times):
    times = sorted(times) or [0]
    return "/".join(f"{times[int(q * (len(times) - 1))] / MS:.1f}" for q in (0.5, 0.99, 1))


class Judge(Messages, Rules, Owed, Brakes, Later, Restarts):
    def __init__(self, directory, records=None):
        self.directory, self.r = Path(directory), records or load(directory)
        self.found, self.cases, self.figures, self.spreads = (
            defaultdict(list),
            Counter(),
            Counter(),
            defaultdict(list),
        )
        self.names = {p.number: p.name for p in self.r["process"]}
        self.ended = {e.number: e.at for e in self.r["ended"]}
        self.long_stalls = grouped(
            (t for t in self.r["stall"] if t.at - t.since > 100 * MS), lambda t: t.process
        )
        # A pause is a fault, which explains no lateness elsewhere.
        waits = (t for t in self.r["stall"] if not self.paused(t.process, t.since, t.at))
        waits = grouped(waits, lambda t: 0 if self.names[t.process].startswith("node") else t.process)
        self.waits = {who: Stalls((t.since, t.at) for t in waits[who]) for who in [0, *self.names]}
        for trouble in self.r["trouble"]:
            self.found[trouble.check].append((trouble.text,))
        for step in STEPS.split():
            getattr(self, step)()

    def require(self, holds, check, *evidence):
        self.cases[check] += 1
        if not holds:
            is_explained = check in MISSES and self.was_starved(*self.span(evidence))
            self.found[check + "_in_stall" * is_explained].append(evidence)

    def was_starved(self, since, until):
        """Whether the nodes, or one client, waited for a core for a tenth of this time, or for 20 ms."""
        return any(
            it.within(since, until) >= min(20 * MS, (until - since) / 10) for it in self.waits.values()
        )

    def faults(self, since, until):
        return [name for r in self.r["round"] if r.since <= until and since <= r.at for name, _ in r.faults]

    def faults_met(self, s):
        last = s.reports[-1]
        return self.faults(s.lo, min(deadline(s), last.at) if last.final else deadline(s))

    def stalls(self, since, until):
        """The longest three, in ms."""
        near = (t for t in self.r["stall"] if t.at > since and t.since < until)
        return sorted(
            (((t.at - t.since) // MS, self.names[t.process], t.thread) for t in near), reverse=True
        )[:3]

    def paused(self, process, since, until):
        return any(p.number == process and p.since <= until and since <= p.at for p in self.r["paused"])

    def stood_still(self, id, since, until):
        return any(t.since <= until and since <= t.at for t in self.long_stalls[id >> 32])

    def span(self, case):
        s = next((item for item in case if hasattr(item, "within")), None)
        at = next(
            (
                item.at if hasattr(item, "at") else item.t0
                for item in case
                if isinstance(item, Record) and item is not s
            ),
            0,
        )
        return (s.lo, min(deadline(s), s.hi + 3000 * MS) + 50 * MS) if s else (at - 100 * MS, at)

    def describe(self, case):
        span = self.span(case)
        return f"{case} faults {self.faults(*span)} stalls {self.stalls(*span)}"


def main(directory, proving=False, strict=False, show=None):
    j = Judge(directory)
    for check, cases in j.found.items():
        for case in cases[: 40 if check == show else 0 if show else 1 + (strict or check not in UNPROMISED)]:
            print(f"{check} (of {len(cases)}):", j.describe(case))
    counts = {check: len(cases) for check, cases in j.found.items()}
    broken = {check: count for check, count in counts.items() if strict or check not in UNPROMISED}
    if proving:
        from prove import prove
    broken |= {"judge": 1} if proving and not prove(j) or not j.figures["deliveries"] else {}
    figures = {name: count for name, count in sorted(j.figures.items()) if count}
    spreads = {name: spread(times) for name, times in sorted(j.spreads.items())}
    summary = {"failed": counts, "cases": j.cases, "figures": figures, "p50/p99/max": spreads}
    Path(directory, "verdict.json").write_text(json.dumps(summary))
    print(
        "BROKEN" if broken else "HELD",
        json.dumps(counts),
        "\nfigures:",
        json.dumps(summary["p50/p99/max"] | figures),
    )
    return not broken


if __name__ == "__main__":
    show = sys.argv[sys.argv.index("--show") + 1] if "--show" in sys.argv else None
    sys.exit(not main(sys.argv[1], "--prove" in sys.argv, "--strict" in sys.argv, show))
