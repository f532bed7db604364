#!/usr/bin/env python3
"""With no shortage, control messages to actors with large states are refused as `overloaded`, while large bulk passes.

Three nodes get 1,800 messages a second each. Their planners have states of STATE bytes. It is the bug if over 2% of the
control messages to planners are refused, although no node is short and either the workers are under half busy, or a
tenth of the large bulk passes. --control has states of 256 bytes. It needs four cores.
"""

import glob
import os
import sys
import threading
import time

import loads

STATE = 256 if "--control" in sys.argv else int(os.environ.get("STATE", 131072))
on, done, samples = loads.cores(4), threading.Event(), []
loads.program()


def worked():
    """The seconds that all workers of each of the drill's processes have run."""
    for drill in open(f"/proc/self/task/{os.getpid()}/children").read().split():
        for child in open(f"/proc/{drill}/task/{drill}/children").read().split():
            tasks = [
                it
                for it in glob.glob(f"/proc/{child}/task/*")
                if open(it + "/comm").read().startswith(("tidegate-work", "tidegate-urgent"))
            ]
            yield child, sum(int(open(it + "/schedstat").read().split()[0]) for it in tasks) / 1e9


def watch():
    while not done.wait(1):
        try:
            samples.append((time.monotonic(), dict(worked())))
        except OSError:
            pass


threading.Thread(target=watch, daemon=True).start()
report = loads.calm_drill(loads.mixed(nodes=3, zones=1, seconds=6, state=STATE), on)
done.set()
busy = max(
    (new[it] - old[it]) / (end - began)
    for (began, old), (end, new) in zip(samples, samples[1:])
    for it in new
    if it in old
)
fix, counters = report["traffic"]["fix"], report["counters"]
refused, large = fix["reasons"].get("refused: overloaded", 0) / fix["offered"], loads.share(report, "dump")
print(
    f"control refused {refused:.0%}; on time: normal {loads.share(report, 'stack'):.0%}, small bulk {loads.share(report, 'tidy'):.0%}, large bulk {large:.0%};"
    f" the workers of one node took at most {busy:.0%} of a core; {counters['ticks_short_of_processors']} ticks short;"
    f" {counters['jobs_on_workers'] / 18:.0f} jobs a second on a node's workers; accepted misses {loads.broken(report)[0]}; {report['stolen']:.0%} stolen"
)
sys.exit(
    2 if counters["ticks_short_of_processors"] > 180 else int(refused > 0.02 and (busy < 0.5 or large > 0.1))
)
