"""dates-3 and dates-4: a heartbeat ends no ordinary stop, and an old timer for an ordinary resume does not undo it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import MOTORS, Button, Cluster, main, now, rigs, say, sleep


def test():
    cluster = Cluster(rigs(2) + MOTORS, 'stops = ["enter", "urgent"]\nresumes = ["plain"]\n')
    sensor, button = Button(cluster), Button(cluster)
    sensor.post("rig/1", "slow", {"then": "spend 350"}, "control", 20_000)
    sleep(0.05)
    button.post("rig/1", "enter", {"then": "count halted"}, "control", 20_000)
    button.must("rig/1", "urgent", within=20_000)
    button.sync()
    halted = button.where("rig/1")["counts"]

    # Timers that one turn sets are a planned pause, which does end.
    button.do("rig/0", "timer plain 5000 1")
    button.do("rig/0", "timer urgent 100")
    gives_up = now() + 30
    while not (notes := button.where("rig/0")["notes"]) and now() < gives_up:
        sleep(0.1)
    say(halted, notes)
    return not halted or "Superseded" not in str(notes)


main(test)
