#!/usr/bin/env python3
"""stale-button of 0.7.0. A stop button with seeds misses the addition of a machine and a restart of all nodes.
It must connect again.

--control: the nodes restart with no change.
"""

import signal

from rig import *


def test():
    c = Cluster(rigs(1) + MOTORS, TRIP)
    button = Button(c, "-c", f"tidegate://{c.ip(0)}:7400,{c.ip(1)}:7400")
    button.until_delivered("rig/0", "stop", within=500)
    button.proc.send_signal(signal.SIGSTOP)
    if not CONTROL:
        c.write("cluster.toml", rigs(1) + MOTORS, "a")
        applied = c.run("apply")
        need(applied.returncode == 0, applied.stderr)
    c.down()
    button.proc.send_signal(signal.SIGCONT)
    c.up()
    Button(c).until_delivered("rig/0", "stop", within=500)
    for _ in range(12):
        say(report := button.send("rig/0", "stop", within=500)[-1])
        if report.get("outcome") == "delivered":
            return False
        sleep(1.5)
    return True


main(test)
