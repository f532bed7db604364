#!/usr/bin/env python3
"""Ten nodes on three cores deliver less control traffic the more they are offered, miss accepted work and report late.

Each load lasts 6 s, and a light one follows it for 4 s. The loads are multiples of 18,000 messages a second.
It is the bug if the last load delivers under 70% of the best, has over 20 accepted misses or late reports that no outside
stall explains, or is not over in 2 s. --curve runs more loads, --control only a light one. --virtual runs twenty
nodes in the simulator, each on a slow host of its own. It needs four cores.
--slow needs 13, so that each node has a core. The loads are then halved, states have 32 kB, and each packet costs 160 µs more.
"""

import sys

import loads

CONTROL, VIRTUAL = ("fix", "steer", "near", "swap"), "--virtual" in sys.argv
SLOW_HOSTS = (
    '[network];delay="250us";jitter="400us";[processors];cores=2;shared=false;real_time=true;slowdown=11;'
    'steal={mean=0.07,most=0.6,spell="5s",freeze="2ms",link="2.4ms"}'
)
best, SLOW = 0, "--slow" in sys.argv
if SLOW:
    loads.slow_packets(160)
print(
    "load  offered  on time  control   stops  normal  bulk  too short  missed  late  takeovers  2 s after  stolen"
)
for load in (
    [0.4]
    if "--control" in sys.argv
    else [0.6, 1.2, 1.8, 2.4, 3.6, 6, 7.5]
    if "--curve" in sys.argv
    else [2.4, 7.5]
):
    if VIRTUAL:
        text = loads.mixed(nodes=20, load=load / 3, seconds=3, after=4, base=0.1, tail=SLOW_HOSTS)
        report, seconds = loads.drill(text, loads.cores(1), "--virtual"), 3
    elif SLOW:
        *on, spare = loads.cores(13)
        text = loads.mixed(load=load / 2, seconds=6, after=4, base=0.2, state=32768)
        report, seconds = loads.calm_drill(text, on, most=0.4, spare=[spare]), 6
    else:
        *on, spare = loads.cores(4)
        report, seconds = (
            loads.calm_drill(loads.mixed(load=load, seconds=6, after=4, base=0.4), on, spare=[spare]),
            6,
        )
    heavy = {
        name: it for name, it in report["traffic"].items() if not name.endswith("-after") and name != "halt"
    }
    total = lambda key, names=heavy: sum(heavy[name][key] for name in names) / seconds
    short = sum(it["reasons"].get("refused: deadline_too_short", 0) for it in heavy.values()) / seconds
    control, (missed, late) = total("on_time", CONTROL), loads.broken(report)
    after = min(loads.share(report, name + "-after", since=seconds + 2) for name in ("fix", "stack", "tidy"))
    stops = [it for it in report["traffic"]["halt"]["timeline"] if it["at_s"] < seconds]
    stops = sum(it["on_time"] for it in stops) / sum(it["valid"] for it in stops)
    print(
        f"{load:4} {total('offered'):8,.0f} {total('on_time'):8,.0f} {control:8,.0f} {stops:7.0%} {loads.share(report, 'stack'):7.0%} {loads.share(report, 'tidy', 'dump'):5.0%}"
        f" {short:10,.0f} {missed:7} {late:5} {report['counters']['takeovers']:10} {after:10.0%} {report['stolen']:7.0%}",
        flush=True,
    )
    best = max(best, control)
sys.exit(int(control < 0.7 * best or missed + late > 20 or after < 0.9))
