"""An interlock that is paired by a field stays closed for good after about 400 stops in a day, all of them resumed.

Each stop and its resume carry the same fresh id. --control: they carry one of ten ids.
"""

import uuid

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULE = (
    '[[synchronizer]]\nname = "latch"\nscope = ["crane"]\n[[synchronizer.interlock]]\n'
    'message = "drive"\nafter = "stop"\nuntil = "resume"\npaired_by = "id"\n'
)


def test():
    cluster = Cluster(CRANES, RULE)
    client = cluster.sender()
    for n in range(1, 601):
        id = str(uuid.UUID(int=n % 10 if CONTROL else n))
        client.must("crane/0", "stop", msg(id), priority="safety")
        client.must("crane/0", "resume", msg(id), priority="safety")
        drive = client.send("crane/0", "drive", within=500)
        if drive.get("reason") == "constraint":
            print(f"after stop and resume number {n}:", drive["detail"])
            client.must("crane/0", "resume", msg(id), priority="safety")
            cluster.down()
            cluster.up()
            client = cluster.sender()
            client.must("crane/0", "resume", msg(id), priority="safety")
            drive = client.send("crane/0", "drive", within=500)
            print("after two more resumes and a restart:", drive["outcome"])
            return drive["outcome"] != "delivered"
    print("600 stops, and each resume opened it")


main(test)
