#!/usr/bin/env python3
"""A resume timer that fell due before a stop was sent runs straight after that stop, and opens its interlock.

Each crane has a safety timer for `resume`, with the default slack. Their leader is killed just before it falls due.
Then a client stops every crane, which brings in a new leader. The stop and the timer share a batch. A `drive`
afterwards must be held.
--permit: the timer is a `grant`, and the message its `revoke`.
--control: no node is killed.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

OPENS, CLOSES = ("grant", "revoke") if "--permit" in sys.argv else ("resume", "stop")
CRANES = [f"crane/{n}" for n in range(8)]
ENTRIES = f'[[actors]]\ntype = "crane"\ncount = {len(CRANES)}\nequipment = true\nnode = "node-0"\n'
ENTRIES += '[[set]]\nname = "all"\nmembers = ["crane"]\n'
RULES = f'stops = ["{CLOSES}"]\n[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n' + (
    'requires = [{ message = "drive", after = "grant", revoked_by = "revoke" }]\n'
    if "--permit" in sys.argv
    else 'interlock = [{ message = "drive", after = "stop", until = "resume" }]\n'
)


def attempt():
    cluster = Cluster(ENTRIES, RULES)
    client, button = cluster.sender(), cluster.sender()
    script = [dict(do="timer", kind=OPENS, after=4000)]
    lines = [client.start(crane, "run", msg(script=script), within=300) for crane in CRANES]
    assert all(client.wait(line)["outcome"] == "delivered" for line in lines)
    # Every timer is due by then.
    due = time.monotonic() + 4.01
    time.sleep(3.94)
    CONTROL or cluster.stop(0, signal.SIGKILL)
    time.sleep(due + 0.01 - time.monotonic())
    stop = dict(kind=CLOSES, message={}, within_ms=100, priority="safety")
    last = button.post(*[dict(stop, to=crane) for crane in CRANES])
    outcomes = [button.wait(line)["outcome"] for line in range(last - len(CRANES) + 1, last + 1)]
    stopped = [crane for crane, outcome in zip(CRANES, outcomes) if outcome == "delivered"]
    time.sleep(1.5)
    lines = [client.start(crane, "drive", within=300) for crane in stopped]
    drove = [crane for crane, line in zip(stopped, lines) if client.wait(line)["outcome"] == "delivered"]
    print(f"{len(drove)} of {len(stopped)} cranes drove after a delivered `{CLOSES}`")
    show(cluster.turns((drove or CRANES)[0]))
    cluster.close()
    return drove


main(lambda: any(attempt() for _ in range(3)))
