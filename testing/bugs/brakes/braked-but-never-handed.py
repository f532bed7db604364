#!/usr/bin/env python3
"""A button is told `not_braked: []` though the gateway's program has hung, and has been handed nothing.

The stock binary and quay. `watch` hangs on a full pipe, while its network thread runs on. Two nodes are down. One button
sends a stop with a deadline of 5 s, and a second one, held down, repeats its own stop every 20 ms.
With --control the second button is not pressed.
"""

import fcntl

from rig import *


def test():
    c = Cluster(stock())
    gateway = c.spawn(["watch", "--as", "drive/0", "--key", "keys/operator.key"], stdout=subprocess.PIPE)
    fcntl.fcntl(gateway.stdout, 1031, 4096)  # F_SETPIPE_SZ
    button, held = Button(c, "--braked"), Button(c)
    sleep(1)
    for _ in range(3):
        held.must("carrier/0", "bring", {"container": "A" * 5000, "crane": "crane/0"}, "control")
    sleep(0.5)
    need(button.send("carrier/0", "stop")[0]["not_braked"], "the gateway has not hung")
    c.kill(0, 1)
    line, began = button.post("carrier/0", "stop", within=5000), now()
    while now() - began < 4:
        if not CONTROL:
            held.post("carrier/0", "stop", within=20)
        sleep(0.02)
    button.sync()
    say("the button is told:", button.out[line][0]["not_braked"], "are not braked")
    gateway.kill()
    printed = gateway.stdout.read()
    say(
        "the gateway's program had printed",
        printed.count("\n"),
        "whole lines, with",
        printed.count("trip"),
        "trips, and hung in the next",
    )
    return button.out[line][0]["not_braked"] == [] and "trip" not in printed


main(test)
