"""An alarm from another shard, whose kind is a member of an `atomic` rule with `from`, runs alone.

--control: crane/0 sends the same message itself, in place of the alarm in its name.
"""

from rig import *

ACTORS = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
RULES = """
[[synchronizer]]
name = "watchdog"
scope = ["crane/0"]
[[synchronizer.demand]]
after = "beat"
expect = "beat"
within = "200ms"
otherwise = { send = "hoist", with = { id = "alarm" }, to = "crane/1", deadline = "500ms" }

[[synchronizer]]
name = "tandem"
scope = ["crane/1", "crane/2"]
[[synchronizer.atomic]]
members = [{ kind = "hoist", from = "crane/0" }, { kind = "hoist", from = "crane/0" }]
within = "100ms"
"""


def test():
    cluster = Cluster(ACTORS, RULES)
    client = cluster.sender()
    if CONTROL:
        client.script("crane/0", dict(do="send", to="crane/1", kind="hoist", id="message", within=500))
    else:
        client.must("crane/0", "beat")
    time.sleep(1.5)
    turns = cluster.turns("crane/0", "crane/1", "crane/2")
    show(turns)
    return sum(turn["kind"] == "hoist" for turn in turns) == 1


main(test)
