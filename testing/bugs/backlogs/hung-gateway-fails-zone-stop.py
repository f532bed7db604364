#!/usr/bin/env python3
"""A gateway hangs under a steady stream of commands that an interlock guards. Later zone stops fail, for other machines too.

n0 has 60 cranes. One gateway serves ten of them, which get 1,000 drive commands a second in all (--rate N). Another serves the rest.
The first is paused after 2 s. From 30 s on (--after S) the zone is stopped with 20 ms, and resumed, once a second.
  --control   the gateway does not hang
  --no-rule   it hangs, but no rule guards the commands
"""

import sys

sys.dont_write_bytecode = True
from common import *

RULES = """[[synchronizer]]
name = "halt"
scope = ["crane"]
[[synchronizer.interlock]]
message = "drive"
after = "stop"
until = "resume"
"""


def test():
    rate, after, cranes, hung = (
        option("--rate", 1000),
        option("--after", 30),
        option("--cranes", 60),
        option("--hung", 10),
    )
    with Cluster(cranes=(cranes, 4, 4), rules="" if "--no-rule" in sys.argv else RULES) as cluster:
        gate = cluster.spawn("gate", "200", f"hoist/0-{hung - 1}")
        cluster.spawn("gate", "200", f"hoist/{hung}-{cranes + 7}")
        time.sleep(1)

        def fault():
            sleep_until(cluster, 2)
            if not CONTROL:
                gate.send_signal(signal.SIGSTOP)
            sleep_until(cluster, after - 0.5)
            print(f"  takeovers before the first stop: {cluster.takeovers()}")

        flows = cluster.load(
            f"name=drives,kind=drive,act=command,act_within=200,prio=control,within=100,to=crane/0-{hung - 1},every={1000 / rate},for={after + 10},settle=1",
            [
                f"name=stops,kind=zone-stop,prio=safety,within=20,to=crane/0,every=1000,start={after},for=10,settle=1",
                f"name=resumes,kind=zone-resume,prio=safety,within=500,to=crane/0,every=1000,start={after + 0.4},for=10,settle=1",
            ],
            during=fault,
        )
        return report(cluster, flows) >= 4


main(test)
