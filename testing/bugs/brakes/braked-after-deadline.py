#!/usr/bin/env python3
"""`not_braked` is empty for a gateway that was handed a 20 ms stop half a second late, if it is asked after that.

The stock binary. The gateway is paused for 500 ms around the stop. `send --braked` looks at a line only once the line
before it is done, and that one is held for 1 s. With --control there is no line before it.
"""

from rig import *


def test():
    c = Cluster(stock())
    gateway, button, wrong = Gateway(c, "hoist/0"), Button(c, "--braked"), 0
    for _ in range(3):
        sleep(0.5)
        gateway.proc.send_signal(signal.SIGSTOP)
        if not CONTROL:
            button.post("crane/1", "locked", {"container": "A"}, "control", 1500, release_ms=1000)
        pressed, line = now(), button.post("crane/0", "stop", within=20)
        sleep(0.5)
        gateway.proc.send_signal(signal.SIGCONT)
        button.sync()
        sleep(0.2)
        told = button.out[line][0]["not_braked"]
        say("not_braked:", told, "| gateway:", gateway.show(pressed))
        wrong += told == []
    return wrong


main(test)
