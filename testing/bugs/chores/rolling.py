#!/usr/bin/env python3
"""rolling.py SEED SECONDS GATE [MB]: restarts one node at a time, and goes on once GATE (said, http or status) says
that all is well. Lists the stops that failed."""

import os
import random
import sys
import urllib.request

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

R, SECONDS, GATE = random.Random(int(sys.argv[1])), int(sys.argv[2]), sys.argv[3]
MB = int(sys.argv[4]) if len(sys.argv) > 4 else 0
REPLACE = os.environ.get("REPLACE", "3")


def is_well(c, n, at):
    if GATE == "said":
        return "is ready" in open(f"{c.dir}/n{n}.log").read()[at:]
    if GATE == "status":
        said = json.loads(c.run("status", "--json").stdout)
        lasting = [it for it in said["troubles"] if not it["name"].startswith("stop_")]
        return (
            not lasting
            and all(it["state"] == "ready" for it in said["nodes"])
            and not any(it["trouble"] for it in said["shards"])
        )
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{c.ip(n)}:7400/ready")
            .status
            == 200
        )
    except OSError:
        return False


def test():
    count = R.choice([3, 4, 5])
    c = Cluster(
        rigs(count * 8) + MOTORS, TRIP, ("main",) * count, f'[settings]\nreplace_after = "{REPLACE}s"\n'
    )
    b, sent, is_on = Button(c), [], True
    for n in range(count * 8 if MB else 0):
        b.until_delivered(f"rig/{n}", "slow", {"then": f"grow {MB << 17}"}, "control", 3000)

    def press():
        while is_on:
            for n in range(count):
                sent.append((now() - T0, n, b.post(f"rig/{n}", "urgent", within=400)))
            sleep(0.05)

    thread = threading.Thread(target=press, daemon=True)
    thread.start()
    n, rounds = 0, 0
    while now() - T0 < SECONDS:
        n, gap = (
            (n + R.randrange(1, count)) % count,
            R.choice([0, 2.2, 3.5, 4.5]) if REPLACE == "3" else R.uniform(0.5, 1.3),
        )
        say("of", count, "stop", n, "for", gap)
        c.nodes[n].terminate()
        c.nodes[n].wait()
        sleep(gap)
        at = len(open(f"{c.dir}/n{n}.log").read())
        c.start(n)
        wait_for("readiness", lambda: is_well(c, n, at), 40)
        say("  ready")
        sleep(R.choice([0, 0, 2 + R.random() / 2 if REPLACE == "3" else R.random() / 4]))
        rounds += 1
    is_on = False
    thread.join()
    b.sync()
    failed = [
        (round(at, 2), n, b.out[line][-1].get("reason") or b.out[line][-1]["outcome"])
        for at, n, line in sent
        if b.out[line][-1]["outcome"] != "delivered"
    ]
    say(rounds, "restarts;", len(failed), "of", len(sent), "failed", failed[:: max(1, len(failed) // 25)])
    return failed


main(test)
