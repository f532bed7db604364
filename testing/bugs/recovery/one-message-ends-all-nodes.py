#!/usr/bin/env python3
"""One message to a planning actor, whose handler takes memory in small pieces (64 bytes, or the first number given). Each
node runs under `ulimit -d` of 800 MB, and is started again 1 s after it ends, as by the unit. 1,500 other messages a second
run beside it, unless `idle` is given. With `exit`, the handler calls raw `exit_group` instead. --control asks for the same memory in one piece, or calls the library's `exit`."""

import sys

sys.dont_write_bytecode = True
from collections import Counter

from rig import *

LIMIT = "ulimit -c 0; ulimit -d 800000;"


def has_bug():
    site = Site(lab()).up(0, 1, 2, before=LIMIT)
    piece = next((int(it) for it in sys.argv[1:] if it.isdigit()), 64)
    kind, message = (
        ("quit", {"raw": not CONTROL})
        if "exit" in sys.argv
        else ("grow", {"piece": 1000 << 20 if CONTROL else piece, "megabytes": 1000})
    )
    stops, sender, others = (site.spawn("send") for _ in range(3))
    time.sleep(0.5)
    sender.say({"to": "desk/0", "kind": kind, "message": message, "within_ms": 3_600_000, "priority": "bulk"})
    began, ended, deaths = time.time(), {}, []
    while time.time() - began < 12:
        stops.say({"to": "crane/0", "kind": "stop", "priority": "safety", "within_ms": 200})
        if "idle" not in sys.argv:
            for n in range(3):
                stops.say({"to": f"crane/{n}", "kind": "stop", "priority": "safety", "within_ms": 200})
                for _ in range(50):
                    others.say(
                        {"to": f"desk/{n}", "kind": "add", "message": {"id": 1 << 60}, "within_ms": 5000}
                    )
        time.sleep(0.1)
        for n in range(3):
            if not site.alive(n) and n not in ended:
                ended[n] = time.time()
                deaths.append(f"node-{n} at {ended[n] - began:.1f} s ({site.procs[n].returncode})")
            elif n in ended and time.time() - ended[n] > 1:
                del ended[n]
                site.start(n, before=LIMIT)
    time.sleep(0.5)
    print(len(deaths), "deaths in 12 s:", deaths[:7])
    print("the message:", [(word(it), it.get("detail")) for it in sender.lines])
    print("stops to a crane:", dict(Counter(map(word, stops.lines))))
    print(
        "node-0 logged:",
        dict(
            Counter(
                re.sub(r"^\S+Z|\d+", "", it).strip()[:110]
                for it in site.read("log-0").splitlines()
                if "INFO" not in it
            ).most_common(5)
        ),
    )
    return len(deaths) > ("exit" in sys.argv)


main(has_bug, needs_lab=True)
