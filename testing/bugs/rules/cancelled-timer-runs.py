"""A timer whose kind is a member of an `atomic` rule runs after its actor has cancelled it.

--control: the timer is held by an `interlock` instead, and cancelling it works.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
HEAD = '[[synchronizer]]\nname = "tandem"\nscope = ["crane"]\n'
ATOMIC = '[[synchronizer.atomic]]\nmembers = ["hoist", "hoist"]\nkey = "key"\nwithin = "200ms"\n'
INTERLOCK = '[[synchronizer.interlock]]\nmessage = "hoist"\nafter = "enter"\nuntil = "leave"\n'


def test():
    cluster = Cluster(CRANES, HEAD + (INTERLOCK if CONTROL else ATOMIC))
    client = cluster.sender()
    client.must("crane/0", "enter")
    client.script("crane/0", dict(do="timer", kind="hoist", id="timer", key="A", after=50, slack=5000))
    time.sleep(0.5)  # It is due, and waits for its partner.
    client.must("crane/0", "run", msg("cancel", script=[dict(do="cancel", kind="hoist")]))
    time.sleep(1)
    client.must("crane/0", "leave")
    print("the partner:", client.send("crane/1", "hoist", msg("partner", "A"), within=500)["outcome"])
    time.sleep(0.3)
    turns = cluster.turns("crane/0", "crane/1")
    show(turns)
    return any(turn["id"] == "timer" and turn["kind"] == "hoist" for turn in turns)


main(test)
