"""earlier-4, history-2: clients that start after a shard's first nodes were replaced must find it.

A button starts from the first cluster file while only one first node is left, and that node dies. Then all three are
retired, and a button and a gateway start from seeds. With --control no node is replaced.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import CONTROL, MOTORS, TRIP, Button, Cluster, Gateway, main, rigs, say, sleep, wait_for


def test():
    cluster = Cluster(rigs(1) + MOTORS, TRIP, zones=["main"] * 6)
    key = cluster.key("button", "--priority", "safety", "--target", "rig", "--kind", "stop")
    renewed = [] if CONTROL else [0, 1]
    for old in renewed:
        cluster.run("replace", f"n{old}", "--with", f"n{old + 3}", check=True)
        cluster.term(old)
    idle = Button(cluster, key=key)
    sleep(3)
    cluster.kill(2)
    outcomes = [idle.send("rig/0", "stop", within=1200)[-1]["outcome"]]

    if renewed:
        wait_for("a third spare", lambda: "n2" not in cluster.members(), 60)
        for old in range(3):
            cluster.edit("cluster.toml", f'name = "n{old}"\n', f'name = "n{old}"\nretired = true\n')
        cluster.run("apply", "--accept-loss", check=True)
        cluster.healthy()
    seeds = "tidegate://" + ",".join(f"{cluster.ip(n)}:7400" for n in range(3, 6))
    for _ in range(3):
        terms = ["--priority", "safety", "--within", "10s"]
        pressed = cluster.run("send", "--cluster", seeds, "--key", key, "rig/0", "stop", *terms)
        outcomes.append(pressed.stderr if pressed.returncode else "delivered")
    say(outcomes)
    if set(outcomes) != {"delivered"}:
        return True
    return "attached" not in Gateway(cluster, "motor/0", "--cluster", seeds).since(0)


main(test)
