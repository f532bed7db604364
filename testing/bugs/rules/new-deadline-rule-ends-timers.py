"""Once a `deadline` rule has been added, timers that were set before are rung at the end of their slack, and so miss it.

--control: the rule is there when the timers are set. The nodes are restarted in the same way.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULE = '[[synchronizer]]\nname = "quay"\nscope = ["crane"]\n[[synchronizer.deadline]]\nmessage = "tick"\nwithin = "200ms"\n'
ACTORS = [f"crane/{n}" for n in range(3)]


def test():
    cluster = Cluster(CRANES, RULE if CONTROL else "# None.\n")
    client, began = cluster.sender(), time.monotonic()
    for actor in ACTORS:
        client.script(actor, dict(do="timer", kind="tick", id="timer", after=12000))
    cluster.replace_rules(RULE)
    assert time.monotonic() - began < 11, "the restarts took too long"
    time.sleep(began + 14.5 - time.monotonic())
    turns = cluster.turns(*ACTORS)
    show(turns)
    return sum(turn["kind"] == "tick" for turn in turns) < len(ACTORS)


main(test)
