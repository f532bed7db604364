"""A shared interlock is removed while closed, and an `atomic` rule is then added for the kind that it holds.
Either the closed interlock is passed, or members run alone.

Both edits are made by the two rolling restarts. --control: the interlock is opened before it is removed.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n'
HEAD = '[[synchronizer]]\nname = "quay"\nscope = ["crane"]\n'
OTHER = '[[synchronizer.deadline]]\nmessage = "tick"\nwithin = "1s"\n'
INTERLOCK = '[[synchronizer.interlock]]\nmessage = "hoist"\nafter = "enter"\nuntil = "leave"\nkey = "key"\nshared = true\n'
ATOMIC = '[[synchronizer.atomic]]\nmembers = ["hoist", "hoist"]\nkey = "key"\nwithin = "200ms"\n'
CLOSED, OPEN = [f"closed{n}" for n in range(12)], [f"open{n}" for n in range(12)]


def test():
    cluster = Cluster(CRANES, HEAD + OTHER + INTERLOCK)
    client = cluster.sender()
    for key in CLOSED:
        client.must("crane/2", "enter", msg(key=key))
        if CONTROL:
            client.must("crane/2", "leave", msg(key=key))
    cluster.replace_rules(HEAD + OTHER)
    cluster.replace_rules(HEAD + OTHER + ATOMIC)
    client, passed, alone = cluster.sender(), [], []
    for key in CLOSED:
        lines = [client.start(to, "hoist", msg(key=key), within=300) for to in ("crane/0", "crane/1")]
        passed += (
            [key] if not CONTROL and "delivered" in [client.wait(line)["outcome"] for line in lines] else []
        )
    for key in OPEN:
        alone += (
            [key]
            if client.send("crane/0", "hoist", msg(key=key), within=300)["outcome"] == "delivered"
            else []
        )
    print("hoisted under a closed interlock:", passed)
    print("hoisted with no partner:", alone)
    print(*[line for line in cluster.run("status").stdout.splitlines() if "outlives" in line][:1])
    return passed or alone


main(test)
