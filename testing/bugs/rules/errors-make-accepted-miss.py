"""A handler's `Err` undoes its actor's earlier turns in the batch, so accepted messages run many times and miss.

One burst goes to planner/0. Every other message returns an error at once; the rest work for half their budget.
--control: none returns an error, and all do the work.
"""

from collections import Counter

from rig import *

COUNT = int(os.environ.get("COUNT", 3000))


def test():
    cluster = Cluster('[[actors]]\ntype = "planner"\ncount = 3\n')
    client = cluster.sender()
    good, bad = [dict(do="spend", ms=0.04)], [dict(do="fail")]
    fails = lambda n: n % 2 and not CONTROL
    requests = [
        dict(
            to="planner/0",
            kind="work",
            message=msg(str(n), script=bad if fails(n) else good),
            priority="normal",
            within_ms=1500,
        )
        for n in range(COUNT)
    ]
    last = client.post(*requests)
    results = [client.wait(line) for line in range(last - COUNT + 1, last + 1)]
    sound = Counter((it["outcome"], it.get("reason")) for n, it in enumerate(results) if not fails(n))
    print("messages whose handler succeeds:", dict(sound))
    print("times that their handlers ran:", sum(run["kind"] == "work" for run in cluster.runs().values()))
    return sound["missed", "expired"] > 0


main(test)
