"""users-1: the first stop of a button that was paused must not be refused for the doubt about its clock.

A busy machine can hold up one button's clock sample, so the bug is that most of five are refused. With --control the
pause is short.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "turns"))
from rig import CONTROL, MOTORS, Button, Cluster, main, rigs, say, sleep


def test():
    cluster = Cluster(rigs(1) + MOTORS)
    buttons, reasons = [Button(cluster) for _ in range(5)], []
    for button in buttons:
        button.proc.send_signal(signal.SIGSTOP)
    sleep(1 if CONTROL else 14)
    for button in buttons:
        line = button.post("rig/0", "stop", within=20)
        button.proc.send_signal(signal.SIGCONT)
        button.sync()
        reasons.append(button.out[line][-1].get("reason"))
    say(reasons)
    return reasons.count("clock_too_uncertain") >= 4


main(test)
