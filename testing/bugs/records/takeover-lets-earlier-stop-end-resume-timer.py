#!/usr/bin/env python3
"""After a takeover, a resume timer is `Missed(Superseded)` by a stop timer that was due before it.

Each crane sets a stop timer, and a resume timer that is due 5 ms later. There are so many that they run late, and
their leader is killed meanwhile. Each resume is the later cause, so it must run, and a `drive` afterwards too.
The rule says `turn_order`, without which a timer that was set before a closing never opens it.
--control: nobody is killed. A try in which the leader changes all the same, as on a busy machine, is left out.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = [f"crane/{n}" for n in range(1000)]
ENTRIES = f'[[actors]]\ntype = "crane"\ncount = {len(CRANES)}\nequipment = true\nnode = "node-0"\n'
WORK = [dict(do="spend", ms=0.05)]  # Its budget.
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{ message = "drive", after = "stop", until = "resume", turn_order = true }]
"""


def leaders(cluster):
    logs = "".join(cluster.read(f"log-{n}") for n in range(3))
    return logs.count('event="lead"') + logs.count('event="takeover"')


def attempt(cluster, client, kill_after):
    before, since = leaders(cluster), time.monotonic_ns()
    due, lines = time.monotonic() + 1.5, []
    for crane in CRANES:
        after = (due - time.monotonic()) * 1000
        script = [
            dict(do="timer", kind="stop", after=after, script=WORK),
            dict(do="timer", kind="resume", after=after + 5),
        ]
        lines.append(client.start(crane, "run", msg(script=script), within=1000))
    for line in lines:
        client.wait(line)
    first = min(
        run["t0"] for run in cluster.runs().values() if run["t0"] / 1e9 > due - 1.5 and run["kind"] == "run"
    )
    time.sleep(max(0, first / 1e9 + 1.5 + kill_after - time.monotonic()))
    CONTROL or cluster.stop(0, signal.SIGKILL)
    time.sleep(1)
    if not CONTROL:
        cluster.start(0)
        cluster.ready(0)
    time.sleep(2.5)
    print(leaders(cluster) - before, "changes of leader")
    if CONTROL and leaders(cluster) > before:
        return []
    runs = (run for run in cluster.runs().values() if run["t0"] > since)
    return [run["actor"] for run in runs if "Superseded" in run["note"].get("outcome", "")]


def test():
    cluster = Cluster(ENTRIES, RULES)
    client = cluster.sender()
    time.sleep(1)
    for kill_after in [0.01, 0.005, 0.02, 0.008, 0.015, 0.03]:
        if ended := attempt(cluster, client, kill_after):
            print(f"{len({*ended})} of {len(CRANES)} resume timers were superseded by the stop before them")
            show(cluster.turns(ended[0])[-3:])
            print("a drive is then", client.send(ended[0], "drive", within=300)["outcome"])
            return True


main(test)
