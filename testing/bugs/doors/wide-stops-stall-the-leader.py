#!/usr/bin/env python3
"""Safety broadcasts beside an ordinary turn that also broadcasts stall their leader, until it is deposed.

crane/0 is in an ordinary turn of 1 s, which sends to 3,000 planners. Meanwhile its safety handler broadcasts 40 times
to 1,260 others. Each of the 3,000 sends then searches a list of 50,000 targets. No fault is injected.
--control: the safety broadcasts come just before that turn.
"""

import datetime
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

ZONE, OFFICE = [f"planner/{n}" for n in range(1260)], [f"planner/{1260 + n}" for n in range(3000)]
ENTRIES = f"""[[actors]]
type = "crane"
count = 1
equipment = true
node = "node-0"
[[actors]]
type = "planner"
count = 4260
node = "node-1"
[[set]]
name = "zone"
members = {json.dumps(ZONE)}
[[set]]
name = "office"
members = {json.dumps(OFFICE)}
"""


def events(cluster, word):
    lines = (line for n in range(3) for line in cluster.read(f"log-{n}").splitlines())
    lines = (line for line in lines if word in line and "shard=0" in line)
    return sorted(datetime.datetime.strptime(line[:26], "%Y-%m-%dT%H:%M:%S.%f") for line in lines)


def test():
    cluster = Cluster(ENTRIES)
    client, button = cluster.sender(), cluster.sender()
    time.sleep(3)

    def halts():
        step = dict(do="broadcast", to="zone", kind="run", within=8000)
        for _ in range(40):
            button.start("crane/0", "halt", msg(script=[step]), priority="safety")
            time.sleep(0.02)

    steps = [dict(do="broadcast", to="office", kind="run", within=8000), dict(do="sleep", ms=1000)]
    for _ in range(5):
        if CONTROL:
            halts()
        line = client.start("crane/0", "slow", msg(script=steps), within=1800)
        if not CONTROL:
            time.sleep(0.05)
            halts()
        result = client.wait(line)
        print("the ordinary turn:", result["outcome"], result.get("reason", ""))
        time.sleep(3)
    deposed = events(cluster, 'event="deposed"')
    stalls = [
        min(((it - took).total_seconds() for it in deposed if it > took), default=0)
        for took in events(cluster, 'event="takeover"')
    ]
    print("ms from each takeover until the old leader noticed:", [round(it * 1000) for it in stalls])
    return sum(0.06 < it < 2 for it in stalls) >= 2


main(test)
