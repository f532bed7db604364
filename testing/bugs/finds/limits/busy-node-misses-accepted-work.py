#!/usr/bin/env python3
"""Three nodes with cores to spare and no fault accept messages that then miss, and report late.

Their I/O threads are full. The load doubles until the drill's own checker finds over ten violations, which no stall excuses.
--control offers an eighth of the first load. --virtual runs in the simulator. It needs seven cores.
"""

import sys

import loads

VIRTUAL = "--virtual" in sys.argv
for load in [4] if "--control" in sys.argv else [32, 64]:
    if VIRTUAL:
        text = loads.mixed(
            nodes=3,
            zones=1,
            seconds=2,
            load=load / 4,
            tail="[processors];cores=4;shared=false;real_time=true;slowdown=4",
        )
        report = loads.drill(text, loads.cores(1), "--virtual")
    else:
        report = loads.calm_drill(loads.mixed(nodes=3, zones=1, seconds=6, load=load), loads.cores(7))
    found = {key: count for key, count in report["violations"].items() if count}
    missed = {
        name: it["accepted_then_missed"]
        for name, it in report["traffic"].items()
        if it["accepted_then_missed"]
    }
    print(
        f"{report['offered_messages'] / report['seconds']:,.0f} offered, {report['on_time_messages_per_s']:,.0f} on time, on {report['cores']:.1f} cores,"
        f" {report['stolen']:.0%} stolen. Violations {found}. Accepted and missed after the warm-up: {missed}",
        flush=True,
    )
    if sum(found.values()) > 10:
        print("\n".join(line for line in report["text"].splitlines() if "due at" in line))
        sys.exit(1)
