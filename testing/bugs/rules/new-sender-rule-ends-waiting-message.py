"""A client's accepted message is missed for want of a key, once a rule with `key = "@sender"` is added while it waits.

The rule is a rate limit that has nothing against it. --control: it is keyed by a field.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULE = (
    '[[synchronizer]]\nname = "rate"\nscope = ["crane"]\n[[synchronizer.separation]]\n'
    'message = "drive"\nafter = "drive"\nat_least = "10ms"\nkey = "%s"\n' % ("key" if CONTROL else "@sender")
)


def test():
    cluster = Cluster(CRANES)
    client = cluster.sender()
    line = client.start("crane/0", "drive", within=14_000, release_ms=12_000)
    time.sleep(0.3)
    cluster.replace_rules(RULE)
    result = client.wait(line)
    print(result["outcome"], result.get("detail", ""))
    return result.get("reason") == "constraint"


main(test)
