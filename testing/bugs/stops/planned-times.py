"""rests-8 and known-28: a pause that one turn plans ends, and backdating skips no wait."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import MOTORS, Button, Cluster, main, now, rigs, say, sleep

RULES = """stops = ["urgent"]
resumes = ["plain"]
[[synchronizer]]
name = "r"
scope = "rig"
window = { message = "enter", not_before = "1s" }
"""


def test():
    button = Button(Cluster(rigs(2) + MOTORS, RULES))
    button.do("rig/0", "timer urgent 100; timer plain 1000 1 | send rig/1 beat control 20000 | count turns")
    gives_up = now() + 30
    while (turns := button.where("rig/1")["counts"].get("turns")) != 2 and now() < gives_up:
        sleep(0.1)

    sent = now()
    button.must("rig/0", "enter", {}, "control", 30_000, backdate_ms=5000)
    waited = now() - sent
    say(turns, waited)
    return turns != 2 or waited < 1


main(test)
