#!/usr/bin/env python3
"""halfway.py SEED: one node dies for good during an order, under load. If the shard halts, this follows the advice of
`status`. No delivered message may be lost, also once the node is back."""

import random
import re
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

R = random.Random(int(sys.argv[1]))


def test():
    count, big = R.choice([4, 4, 5]), R.choice([0, 12])
    c = Cluster(
        rigs(1 + big, 'node = "n0"') + MOTORS, TRIP, ("main",) * count, '[settings]\nreplace_after = "3s"\n'
    ).attend()
    b, lines, is_on = Button(c), [], True
    for n in range(big):
        b.until_delivered(f"rig/{n + 1}", "slow", {"then": f"grow {3 << 20}"}, "control", 3000)
    busy = Button(c)

    def load():
        while is_on:
            lines.append(busy.post("rig/0", "plain", {"then": f"count t{len(lines)}"}, "control", 500))
            sleep(0.01)

    thread = threading.Thread(target=load, daemon=True)
    thread.start()
    order = R.choice(
        ["drain n0", "drain n1", "replace n0 --with n3", "replace n2 --with n3", "move rig/0 --to n3"]
    )
    before = c.status()["shards"][0]["members"]
    c.spawn(order.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    seen = {"members": before, "leader": "n0"}
    if big:
        wait_for("move", lambda: c.status()["shards"][0]["members"] != before)
        sleep(R.choice([0, 0, 0.1]))
        seen = c.status()["shards"][0]
        dead = seen["leader"] or "n0"
    else:
        sleep(0.95 + R.random() / 5)
        dead = "n2" if "n2" not in order else "n1"
    n, how = int(dead[1:]), R.choice(["kill", "wipe", "pause", "pause"])
    (c.pause if how == "pause" else c.kill)(n)
    sleep(2)
    told = []
    for _ in range(5):
        if b.send("rig/0", "urgent", within=700)[-1]["outcome"] == "delivered":
            break
        trouble = c.status()["shards"][0]["trouble"] or ""
        named = re.findall(r"go-on-without (n\d)", trouble) or [dead]
        ran = c.run("go-on-without", named[0], "--accept-loss", "--timeout", "3")
        told.append((trouble[:60], ran.returncode, " ".join(ran.stderr.split())[:90]))
        if "no shard waits" in ran.stderr:
            other = int(R.choice([it for it in seen["members"] if it != dead])[1:])
            c.kill(other)
            c.start(other)
            sleep(1.5)
    else:
        told.append("STILL HALTED")
    sleep(1)
    if how == "wipe":
        shutil.rmtree(f"{c.dir}/data/{dead}")
    (c.unpause if how == "pause" else c.start)(n)
    told.append(how)
    c.healthy()
    sleep(1)
    is_on = False
    thread.join()
    busy.sync()
    counts = b.where("rig/0")["counts"]
    done = [n for n, line in enumerate(lines) if busy.out[line][-1]["outcome"] == "delivered"]
    lost = [n for n in done if counts.get(f"t{n}") != 1]
    say(
        sys.argv[1],
        count,
        big,
        order,
        seen["members"],
        seen["leader"],
        "dead",
        dead,
        told,
        len(done),
        "lost",
        lost,
    )
    return lost or "STILL HALTED" in told


main(test)
