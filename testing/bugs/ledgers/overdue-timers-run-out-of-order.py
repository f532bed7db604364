#!/usr/bin/env python3
"""A new leader runs an actor's overdue timers in any order. So an older `leave` opens an interlock after a later `enter`.

Each crane sets a timer that opens its interlock, and one that closes it 500 ms later, both with 1 ms of slack. All nodes are
stopped over both, and started. A `drive` afterwards must be held.
--safety: the timers are a resume and a stop. --kill: 5 ms apart, and only their leader is killed.
--control: no node is stopped.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

OPENS, CLOSES = ("resume", "stop") if "--safety" in sys.argv else ("leave", "enter")
GAP = 5 if "--kill" in sys.argv else 500
CRANES = [f"crane/{n}" for n in range(60)]
ENTRIES = f'[[actors]]\ntype = "crane"\ncount = {len(CRANES)}\nequipment = true\nnode = "node-0"\n'
RULES = f"""[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{{ message = "drive", after = "{CLOSES}", until = "{OPENS}" }}]
"""


def test():
    cluster = Cluster(ENTRIES, RULES)
    client = cluster.sender()
    began, lines = time.monotonic(), []
    for n, crane in enumerate(CRANES):
        timers = [(OPENS, 2000 + n), (CLOSES, 2000 + n + GAP)]
        script = [dict(do="timer", kind=kind, after=after, slack=1, n=n) for kind, after in timers]
        lines.append(client.start(crane, "run", msg(script=script), within=300))
    assert all(client.wait(line)["outcome"] == "delivered" for line in lines)
    if CONTROL:
        pass
    elif "--kill" not in sys.argv:
        cluster.down()
        time.sleep(3)
        cluster.up()
    else:
        time.sleep(began + 2.02 - time.monotonic())
        cluster.stop(0, signal.SIGKILL)
    time.sleep(4)
    lines = [client.start(crane, "drive", within=300) for crane in CRANES]
    drove = [crane for crane, line in zip(CRANES, lines) if client.wait(line)["outcome"] == "delivered"]
    print(f"{len(drove)} of {len(CRANES)} cranes drove after `{CLOSES}`, which fell due last")
    show(cluster.turns((drove or CRANES)[0]))
    return drove


main(test)
