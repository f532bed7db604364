#!/usr/bin/env python3
"""`subscribe --latest --no-follow` never ends if its reader is slower than the topic.

`--control` stops the publishing before the call."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def test():
    count = 2000
    c = Cluster(rigs(count))
    b, ended = Button(c), []
    for n in range(count):
        b.post(f"rig/{n}", "plain", {"then": "grow 1000; publish positions a"}, "control", 10000)
    b.sync()

    def publish():
        while not ended:
            for n in range(count):
                b.post(f"rig/{n}", "plain", {"then": "publish positions b"}, "control", 5000)
                n % 20 or sleep(0.02)

    if not CONTROL:
        threading.Thread(target=publish, daemon=True).start()
    reader = c.spawn(["subscribe", "positions", "--latest", "--no-follow"], stdout=subprocess.PIPE)
    began, got = now(), 0
    for _ in reader.stdout:
        got += 1
        sleep(0.002)
        if got > 4 * count:
            break
    ended.append(1)
    sleep(2.5)
    say(f"{count} actors, {got} records in {now() - began:.1f} s, exit code {reader.poll()}")
    return got > 4 * count


main(test)
