#!/usr/bin/env python3
"""An interlock that over about 700 senders have closed by safety messages stays closed once each has opened it.

Each of 1,260 machines sends `stop` to crane/0, and later `resume`. The rule is paired by "@sender".
--control: 600 machines.
--stray: the rule is paired by a field. 500 stops each have an id of their own, and only the first 420 are resumed. One
more resume, whose id is empty, then lets `drive` run. With --control there are 300 stops, of which 220 are resumed.
"""

import sys
import uuid

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

STRAY = "--stray" in sys.argv
MACHINES = 600 if CONTROL else 1260
ACTORS = (
    '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n[[actors]]\ntype = "planner"\ncount = 1260\n'
)
RULE = (
    '[[synchronizer]]\nname = "latch"\nscope = ["crane"]\n[[synchronizer.interlock]]\n'
    f'message = "drive"\nafter = "stop"\nuntil = "resume"\npaired_by = "{"id" if STRAY else "@sender"}"\n'
)


def drives(client, when):
    drive = client.send("crane/0", "drive", within=500)
    print(f"drive, {when}:", drive["outcome"], drive.get("detail", ""))
    return drive["outcome"] == "delivered"


def stray(client):
    ids = [str(uuid.UUID(int=n)) for n in range(300 if CONTROL else 500)]
    for id in ids:
        client.must("crane/0", "stop", msg(id), priority="safety")
    for id in ids[:-80]:
        client.must("crane/0", "resume", msg(id), priority="safety")
    assert not drives(client, "with 80 stops standing")
    client.must("crane/0", "resume", msg(""), priority="safety")
    return drives(client, "after a resume that pairs with none of them")


def test():
    cluster = Cluster(ACTORS, RULE)
    client = cluster.sender()
    if STRAY:
        return stray(client)
    for kind in ("stop", "resume", "resume"):
        step = dict(do="send", to="crane/0", kind=kind, priority="safety", within=2000)
        for n in range(MACHINES):
            line = client.start(f"planner/{n}", "run", msg(script=[step]), within=2000)
            if n % 20 == 19:
                client.wait(line)
        time.sleep(1)
    kinds = [turn["kind"] for turn in cluster.turns("crane/0")]
    assert (kinds.count("stop"), kinds.count("resume")) == (MACHINES, 2 * MACHINES)
    return not drives(client, f"after {MACHINES} stops, and two resumes from each sender")


main(test)
