#!/usr/bin/env python3
"""Twelve runs of `watch` each pass on 300 commands a second to readers that empty the output every 400 ms. SIGTERM must be a clean leave.
--control: the commands end just before it."""

import sys

sys.path.insert(0, "testing/bugs/turns")
import random

from rig import *


def test():
    N = 12
    c = Cluster(rigs(N) + MOTORS, TRIP)
    op, feed = Button(c), Button(c)
    crashes, slow, quiet = 0, 0, []

    def pump():
        while c in CLUSTERS:
            for n in range(0 if quiet else N):
                feed.post(f"rig/{n}", "plain", {"then": "drive 900"}, "control", 300)
            sleep(0.003)

    def read(w):
        while os.read(w.stdout.fileno(), 1 << 20):
            sleep(0.4)

    threading.Thread(target=pump, daemon=True).start()
    for k in range(9):
        ws = [
            c.spawn(["watch", "--as", f"motor/{n}", "--key", "keys/operator.key"], stdout=subprocess.PIPE)
            for n in range(N)
        ]
        for w in ws:
            threading.Thread(target=read, args=(w,), daemon=True).start()
        sleep(1.7)
        quiet.clear()
        for n in range(N):
            crashes += bool(op.where(f"rig/{n}")["stopped"])
            op.until_delivered(f"rig/{n}", "resume")
        sleep(1.5 + random.random() * 0.4)
        CONTROL and quiet.append(1)
        [w.terminate() for w in ws]
        sleep(0.47)
        slow += sum(w.poll() is None for w in ws) * (k < 8)
        [w.wait() for w in ws]
    quiet.append(1)
    say(crashes, "of", 8 * N, "ends by SIGTERM stopped the machine;", slow, "took half a second")
    return crashes


main(test)
