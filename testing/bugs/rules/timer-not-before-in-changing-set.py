"""In a scope that is a changing set, `not_before` does not count a timer's wait, and the timer is missed.

--control: the same set, without `may_join`.
"""

from rig import *

ACTORS = (
    '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n[[set]]\nname = "yard"\nmembers = ["crane"]\n'
)
RULES = '[[synchronizer]]\nname = "yard"\nscope = ["yard"]\n[[synchronizer.window]]\nmessage = "drive"\nnot_before = "300ms"\n'


def test():
    cluster = Cluster(ACTORS + ("" if CONTROL else 'may_join = ["crane"]\n'), RULES)
    cluster.sender().script("crane/0", dict(do="timer", kind="drive", id="timer", after=1000))
    time.sleep(2)
    turns = cluster.turns("crane/0")
    show(turns)
    return not any(turn["kind"] == "drive" for turn in turns)


main(test)
