"""After a watchdog's `within` is shortened from an hour to a second, an open demand still waits for the hour.

--control: one more heartbeat comes after the edit.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULE = (
    '[[synchronizer]]\nname = "watchdog"\nscope = ["crane"]\n[[synchronizer.demand]]\n'
    'after = "beat"\nexpect = "beat"\nwithin = "%s"\notherwise = { send = "halt", deadline = "20ms" }\n'
)


def test():
    cluster = Cluster(CRANES, RULE % "1h")
    cluster.sender().must("crane/0", "beat")
    cluster.replace_rules(RULE % "1s")
    if CONTROL:
        cluster.sender().must("crane/0", "beat")
    time.sleep(5)
    turns = cluster.turns("crane/0")
    show(turns)
    return not any(turn["kind"] == "halt" for turn in turns)


main(test)
