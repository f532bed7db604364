#!/usr/bin/env python3
"""One message to a planning actor, whose handler takes memory in small pieces (64 bytes, or the first number given). Each
node runs under `ulimit -d` of 800 MB, and is started again 1 s after it ends, as by the unit. 1,500 other messages a second
run beside it, unless `idle` is given. With `exit`, the handler calls raw `exit_group` instead, and with `exit shell` it has a shell kill its node. --control asks for the same memory in one piece, or calls the library's `exit`."""

import sys
from collections import Counter

sys.path.insert(0, "testing/bugs/turns")
from rig import *

LIMIT = ["prlimit", "--core=0", f"--data={800_000 << 10}"]
ENTRIES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n[[actors]]\ntype = "desk"\ncount = 3\n'


def outcomes(button):
    return dict(
        Counter(
            (it["outcome"], it.get("reason"))
            for said in [*button.out.values()]
            for it in said
            if "outcome" in it
        )
    )


def test():
    c = Cluster(ENTRIES, start=False)
    c.start(0, 1, 2, prefix=LIMIT)
    c.healthy()
    piece = next((int(it) for it in sys.argv[1:] if it.isdigit()), 64)
    kind, message = (
        ("quit", {"raw": not CONTROL, "by_shell": "shell" in sys.argv and not CONTROL})
        if "exit" in sys.argv
        else ("grow", {"piece": 1000 << 20 if CONTROL else piece, "megabytes": 1000})
    )
    stops, sender, others = (Button(c) for _ in range(3))
    sender.post("desk/0", kind, message, "bulk", 3_600_000)
    began, ended, deaths = now(), {}, []
    while now() - began < 12:
        for n in range(3):
            stops.post(f"crane/{n}", "stop")
            for _ in range(0 if "idle" in sys.argv else 50):
                others.post(f"desk/{n}", "add", {"id": 1 << 60}, "normal", 5000)
        sleep(0.1)
        for n in range(3):
            if not c.is_alive(n) and n not in ended:
                ended[n] = now()
                deaths.append(f"n{n} at {ended[n] - began:.1f} s ({c.nodes[n].returncode})")
            elif n in ended and now() - ended[n] > 1:
                del ended[n]
                c.start(n, prefix=LIMIT)
    sleep(0.5)
    say(len(deaths), "deaths in 12 s:", deaths[:7])
    say("the message:", outcomes(sender), "stops:", outcomes(stops))
    return len(deaths) > ("exit" in sys.argv)


main(test, "recovery")
