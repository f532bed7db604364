"""history-1: a long turn's stop must arrive, though a safety turn of its actor has sent to the same target meanwhile."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import MOTORS, Button, Cluster, main, rigs, say, sleep, wait_for


def test():
    cluster = Cluster(rigs(2) + MOTORS)
    sensor, button = Button(cluster), Button(cluster)
    sensor.post("rig/0", "slow", {"then": "send rig/1 stop safety 20000; spend 500"}, "control", 20_000)
    sleep(0.2)
    button.must("rig/0", "urgent", {"then": "send rig/1 plain control 5000"}, within=20_000)
    sensor.sync()
    stops = lambda: button.where("rig/1")["turns"]
    say(wait_for("outcome of the stop", lambda: stops() or button.where("rig/0")["notes"], 30))
    return not stops()


main(test)
