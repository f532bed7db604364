"""One atomic group of 4,096, the documented limit, is not delivered in 10 s, and stops in other shards fail meanwhile.

Three idle nodes, and handlers that do nothing. --control: 1,000 members.
"""

from collections import Counter

from rig import *

MEMBERS = int(os.environ.get("MEMBERS", 1000 if CONTROL else 4096))


def test():
    cluster = Cluster(
        '[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n[[actors]]\ntype = "planner"\ncount = 4096\n'
    )
    client, button, stops = cluster.sender(), cluster.sender(), Counter()
    time.sleep(1)
    began = time.monotonic()
    line = client.post(
        dict(
            atomic=[dict(to=f"planner/{n}", kind="run", message={}) for n in range(MEMBERS)], within_ms=10_000
        )
    )
    while line not in client.results:
        stops[button.send("crane/0", "stop", within=20, priority="safety")["outcome"]] += 1
        time.sleep(0.02)
    group = client.results[line]
    print(f"the group, after {time.monotonic() - began:.2f} s: {group['outcome']} {group.get('detail', '')}")
    print("20 ms stops meanwhile:", dict(stops))
    return group["outcome"] != "delivered" or stops.total() - stops["delivered"] > 10


main(test)
