"""A timer that a shared interlock held through all of its slack runs seconds later, if its shard was out meanwhile.

The three nodes of the timer's shard are paused; the keeper's run on. --control: nobody is paused.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 6\nequipment = true\n'  # crane/N is on node-N
RULE = (
    '[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n[[synchronizer.interlock]]\n'
    'message = "drive"\nafter = "enter"\nuntil = "leave"\nshared = true\nkept_by = ["crane/3"]\n'
)


def test():
    cluster = Cluster(CRANES, RULE, nodes=6)
    client = cluster.sender()
    tell = lambda what: [cluster.nodes[n].send_signal(what) for n in range(3) if not CONTROL]
    client.must("crane/3", "enter")
    client.script("crane/0", dict(do="timer", kind="drive", id="timer", after=500, slack=100))
    tell(signal.SIGSTOP)
    time.sleep(3)
    client.must("crane/3", "leave")
    tell(signal.SIGCONT)
    time.sleep(1)
    turns = cluster.turns("crane/0", "crane/3")
    show(turns)
    return any(turn["kind"] == "drive" for turn in turns)


main(test)
