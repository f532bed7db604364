"""stops-1 and stops-2: a resume that was set before a stop must not run after it, though it opens another rule.

Meanwhile `apply` makes that stop a trip. On a slow machine the timer may ring first, which is no failure.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import MOTORS, Button, Cluster, main, need, rigs, say, sleep

RULES = """resumes = ["urgent"]
[[synchronizer]]
name = "brake"
scope = ["rig"]
interlock = [{ message = "drive", after = "enter", until = "urgent" }]
"""


def test():
    cluster = Cluster(rigs(2) + MOTORS, RULES)
    button = Button(cluster)
    for actor, wait in ("rig/0", 500), ("rig/1", 6000):
        button.do(actor, f"timer urgent {wait}", 20_000)
        button.must(actor, "stop", within=20_000)
    sleep(1)
    cluster.write("rules.toml", RULES + 'trips = [{ message = "stop", resume = "urgent" }]')
    need(cluster.run("apply").returncode == 0, "apply failed")
    sleep(6)
    turns = [button.where(actor)["turns"] for actor in ("rig/0", "rig/1")]
    say(turns)
    return any(own[-1] != "stop:" for own in turns)


main(test)
