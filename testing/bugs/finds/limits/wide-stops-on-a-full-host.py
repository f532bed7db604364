#!/usr/bin/env python3
"""Thirty nodes and 180 gateways on two cores: stops fail, default stops follow, and reports and brakes pass their bounds.

Five stops a second go to one zone, and one to all three. Each load lasts 6 s, and a light one follows it for 4 s.
The loads are multiples of 12,000 messages a second. It is the bug if over 200 reports or brakes are late that no outside stall
explains. --curve runs more loads. --control has a light load, and no stop of all zones. --virtual runs in the simulator.
It needs three cores.
"""

import sys

import loads

CONTROL, worst = "--control" in sys.argv, 0
print(
    "load  offered  on time  braked  confirmed  control  bulk  default stops  late reports  late brakes  gateways' cores  2 s after  stolen"
)
for load in [0.25] if CONTROL else [0.25, 0.5, 1, 2.5] if "--curve" in sys.argv else [1]:
    keys = dict(load=load, stops=5, wide=0 if CONTROL else 1, seconds=6, after=4, base=0.1)
    if "--virtual" in sys.argv:
        report = loads.drill(
            loads.gates(tail="[processors];cores=2;real_time=true;slowdown=2", **keys),
            loads.cores(1),
            "--virtual",
        )
    else:
        *on, spare = loads.cores(3)
        report = loads.calm_drill(loads.gates(**keys), on, spare=[spare])
    traffic = report["traffic"]
    total = lambda key: sum(traffic[name][key] for name in ("fix", "near", "way", "tidy")) / 6
    during = [it for it in traffic["halt"]["timeline"] if it["at_s"] < 6]
    stops, unbraked = (
        sum(it["valid"] for it in during),
        sum(at < 6 for at in traffic["halt"].get("not_braked_at_s", [])),
    )
    late, brakes = (
        loads.broken(report)[1],
        report["violations"].get("lost_brake", 0) + report["excused"].get("brake_by_load", 0),
    )
    defaults = sum(it.get("default_stops", 0) for it in traffic.values())
    print(
        f"{load:4} {total('offered'):8,.0f} {total('on_time'):8,.0f} {1 - unbraked / stops:7.0%} {sum(it['on_time'] for it in during) / stops:10.0%}"
        f" {loads.share(report, 'fix', 'near'):8.0%} {loads.share(report, 'tidy'):5.0%} {defaults:14} {late:13} {brakes:12} {report['gateways']['cores'] or 0:16.2f}"
        f" {loads.share(report, 'tidy-after', 'way-after', since=8):10.0%} {report['stolen']:7.0%}",
        flush=True,
    )
    worst = max(worst, late + brakes)
sys.exit(int(worst > 200))
