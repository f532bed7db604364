#!/usr/bin/env python3
"""With no fault, a timer that waits behind its actor's long turn is missed for a rule that was open throughout.

A safety `grant` comes every 50 ms. By default it renews a permit that has an `at_least`. --window: it restarts a window.
--control: the rule has no `at_least`, or the window is not restarted during the long turn.
"""

import sys

sys.dont_write_bytecode = True
from overdue import *

WINDOW = "--window" in sys.argv
RIPENS = "" if CONTROL else ', at_least = "5ms"'
RULE = (
    'window = [{ message = "drive", after = "grant", every = "60s", open_for = "50s" }]'
    if WINDOW
    else f'requires = [{{ message = "drive", after = "grant", within = "300ms"{RIPENS} }}]'
)


def test():
    cluster = Cluster(ENTRIES, f'[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n{RULE}\n')
    client, granter = cluster.sender(), cluster.sender()
    for step in range(40):
        if step < 4 or not (WINDOW and CONTROL):
            granter.must("crane/0", "grant", priority="safety", within=200)
        if step == 4:
            client.script("crane/0", timer("drive", 100, slack=20))
            client.start("crane/0", "run", msg(script=[dict(do="sleep", ms=700)]), within=2000)
        time.sleep(0.05)
    turns = cluster.turns("crane/0")
    grants = [turn["t0"] for turn in turns if turn["kind"] == "grant"]
    gap = max(b - a for a, b in zip(grants, grants[1:])) / 1e6
    print(f"the longest gap between grants was {gap:.0f} ms")
    assert gap < 250
    show([turn for turn in turns if turn["kind"] != "grant"])
    return all(turn["kind"] != "drive" for turn in turns)


main(test)
