"""A whole number over 64 bits is no key. As `paired_by` of safety messages, any such `until` undoes any such `after`.

--control: the numbers are small.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = """
[[synchronizer]]
name = "quay"
scope = ["crane"]
[[synchronizer.interlock]]
message = "drive"
after = "stop"
until = "resume"
paired_by = "wide"
[[synchronizer.requires]]
message = "lift"
after = "lock"
key = "wide"
"""
BASE = 0 if CONTROL else 1 << 100  # `wide` is a u128, such as a UUID


def test():
    client = Cluster(CRANES, RULES).sender()
    lock = client.send("crane/0", "lock", dict(wide=BASE + 1))
    print("as a key:", lock.get("detail", lock["outcome"]))
    client.must("crane/0", "stop", dict(wide=BASE + 1), priority="safety")
    client.must("crane/0", "stop", dict(wide=BASE + 2), priority="safety")
    client.must("crane/0", "resume", dict(wide=BASE + 3), priority="safety")
    drive = client.send("crane/0", "drive", within=300)
    print("drive, after stops 1 and 2 and a stray resume 3:", drive["outcome"])
    return drive["outcome"] == "delivered"


main(test)
