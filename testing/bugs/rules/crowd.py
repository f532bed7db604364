#!/usr/bin/env python3
"""crowd.py SEED [SENDERS]: stops fill a chain of an interlock's cells, and are resumed at random, with kills and an
edit. It must be closed exactly while a stop stands. With SENDERS, the rule is paired by that many senders."""

import sys

sys.dont_write_bytecode = True
from rig import *

R, SENDERS = random.Random(int(sys.argv[1])), int(sys.argv[2]) if sys.argv[2:] else 0
ACTORS = (
    '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\n'
    f'[[actors]]\ntype = "planner"\ncount = {SENDERS or 1}\n'
)
RULE = (
    '[[synchronizer]]\nname = "latch"\nscope = ["crane"]\n[[synchronizer.interlock]]\n'
    f'message = "drive"\nafter = "stop"\nuntil = "resume"\npaired_by = "{"@sender" if SENDERS else "id"}"\n'
)


def test():
    cluster = Cluster(ACTORS, RULE)
    client, held, began = cluster.sender(), set(), time.monotonic()

    def tell(kind, ids):
        for n in ids:
            if SENDERS:
                step = dict(do="send", to="crane/0", kind=kind, priority="safety", within=5000)
                line = client.start(f"planner/{n}", "run", msg(script=[step]), within=5000)
                if n % 8 == 0:
                    client.wait(line)
                    client.must("crane/0", "resume", priority="safety", within=9000)
            else:
                client.must("crane/0", kind, msg(f"{n:0250}"), priority="safety", within=5000)
            (held.add if kind == "stop" else held.discard)(n)

    def is_wrong():
        time.sleep(1 if SENDERS else 0)
        outcome = client.send("crane/0", "drive", within=300)["outcome"]
        ended = [n for n, node in cluster.nodes.items() if node.poll() is not None]
        print(
            f"{time.monotonic() - began:.1f} s: {len(held)} stand, drive {outcome}, ended {ended}", flush=True
        )
        return ended or (outcome == "delivered") != (not held)

    if SENDERS:
        steps = [("stop", range(SENDERS)), ("resume", range(SENDERS - 1)), ("resume", [SENDERS - 1])]
        wrong = [tell(*step) or is_wrong() for step in steps]
        kinds = [turn["kind"] for turn in cluster.turns("crane/0")]
        print(kinds.count("stop"), "stops and", kinds.count("resume"), "resumes ran")
        return any(wrong)
    for cycle in range(3):
        tell("stop", R.sample(range(1500), 1300))
        tell("resume", R.sample(range(1500), 700))
        tell("stop", R.sample(range(1500), 500))
        if cycle == 0:
            cluster.stop(n := R.randrange(3), signal.SIGKILL)
            cluster.start(n)
            cluster.ready(n)
        elif cycle == 1:
            cluster.down(signal.SIGKILL)
            cluster.up()
        else:
            cluster.replace_rules(R.choice(["# None.\n", RULE.replace("latch", "other")]))
        client = cluster.sender()
        last = R.choice(sorted(held))
        tell("resume", R.sample(sorted(held - {last}), len(held) - 1))
        if is_wrong():
            return True
        tell("resume", [last])
        if is_wrong():
            return True


main(test)
