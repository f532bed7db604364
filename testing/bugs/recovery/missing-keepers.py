#!/usr/bin/env python3
"""A shared interlock has one place for each container, and those of twelve are taken. `keepers.txt` is missing, and actors are appended to the
rule's scope. --control leaves the file there."""

import sys

sys.dont_write_bytecode = True
from rig import *

CRANES = '\n[[actors]]\ntype = "crane"\ncount = %d\nequipment = true\n'
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
[[synchronizer.interlock]]
message = "locked"
after = "locked"
until = "lift"
key = "container"
at_most = 1
shared = true
"""


def has_bug():
    site = Site(entries=CRANES % 1)
    site.write("rules.toml", RULES)
    site.up(0, 1, 2)
    enter = lambda to="crane/0": [
        site.send({"to": to, "kind": "locked", "message": {"container": f"C{n}"}, "within_ms": 400})[0]
        for n in range(12)
    ]
    need(
        set(map(word, enter())) == {"delivered"} and "delivered" not in map(word, enter()),
        "the rule does not hold",
    )
    site.stop(0, 1, 2)
    for n in range(0 if CONTROL else 3):
        (site.data(n) / "keepers.txt").unlink()
    site.write("cluster.toml", CRANES % 2, "a")
    site.start(0, 1, 2)
    if not site.ready(0, 1, 2, within=8):
        time.sleep(0.3)
        print("refused:", " ".join(site.read("log-0").split("×")[-1].split())[:120])
        return False
    reports = enter("crane/1")
    outcomes = list(map(word, reports))
    print(
        "the same containers, to a new crane:", outcomes, {it.get("detail", "")[:110] for it in reports[:2]}
    )
    return "delivered" in outcomes


main(has_bug)
