"""An interlock that a stop with an unreadable key has closed is opened by an edit that gives it an ordinary `after`.

--control: the stop's key can be read.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULE = (
    '[[synchronizer]]\nname = "latch"\nscope = ["crane"]\n[[synchronizer.interlock]]\n'
    'message = "drive"\nafter = "%s"\nuntil = "leave"\nkey = "key"\n'
)


def test():
    cluster = Cluster(CRANES, RULE % "stop")
    client = cluster.sender()
    client.must("crane/0", "stop", msg(key="A" if CONTROL else "x" * 300), priority="safety")
    print("before the edit:", client.send("crane/0", "drive", msg(key="A"), within=200)["outcome"])
    cluster.replace_rules(RULE % "enter")
    drive = cluster.sender().send("crane/0", "drive", msg(key="A"), within=200)
    print("after it:", drive["outcome"])
    return drive["outcome"] == "delivered"


main(test)
