"""An alarm that is a member of an `atomic` rule does not wait for its partner. It is there for one `deadline` in every 10 s.

--control: an ordinary message waits in its place.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = """
[[synchronizer]]
name = "quay"
scope = ["crane"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "100ms"
otherwise = { send = "hoist", with = { id = "alarm" }, deadline = "100ms" }
[[synchronizer.atomic]]
members = ["hoist", "hoist"]
within = "100ms"
"""


def test():
    cluster = Cluster(CRANES, RULES)
    client, partner = cluster.sender(), cluster.sender()
    client.start("crane/0", "hoist", within=60_000) if CONTROL else client.must("crane/0", "beat")
    time.sleep(13)
    result = partner.send("crane/1", "hoist", within=3000)
    print("the partner, with 3 s to wait:", result.get("detail", result["outcome"]))
    return result["outcome"] != "delivered"


main(test)
