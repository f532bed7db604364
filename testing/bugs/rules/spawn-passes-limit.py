"""A shard comes to have more than 100,000 living actors, if two turns spawn before either is logged.

--control: the second turn is sent once the first has counted, and is told that the shard is full.
"""

from rig import *


def test():
    cluster = Cluster('[[actors]]\ntype = "planner"\ncount = 6\n')  # planner/0 and planner/3 share a shard
    client, lines = cluster.sender(), []
    for to in ("planner/0", "planner/3"):
        message = msg(script=[dict(do="spawn", kind="planner")] * 51_000)
        lines.append(client.start(to, "slow", message, within=20_000, priority="normal", release_ms=1000))
        if CONTROL:
            client.wait(lines[-1])
    results = [client.wait(line) for line in lines]
    print("two turns that each spawn 51,000:", [it.get("detail", it["outcome"]) for it in results])
    return all(it["outcome"] == "delivered" for it in results)


main(test)
