#!/usr/bin/env python3
"""One node of three is paused while `apply` adds machines. Their gateways start with the earlier cluster file and keys of
their own, and attach. Then the node wakes. No gateway may be detached.

With `--control` the node has woken before they start. With `operator` they have the operator's key, and with `new` the
new file.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

FILE = "new.toml" if "new" in sys.argv else "cluster.toml"


def test():
    c = Cluster(rigs(3) + MOTORS, TRIP)
    sleep(1)
    c.pause(2)
    sleep(1.5)
    c.write("new.toml", c.run("layout").stdout + rigs(30) + MOTORS)
    done = c.run("apply", "-c", "new.toml", "--timeout", "30")
    need(done.returncode == 0, done.stderr)
    if CONTROL:
        c.unpause(2)
        sleep(3)
    began, gateways = now(), []
    for n in range(3, 33):
        key = c.key(f"gateway-{n}", "--endpoint", f"motor/{n}", "-c", "new.toml")
        key = "keys/operator.key" if "operator" in sys.argv else key
        gateways.append(Gateway(c, f"motor/{n}", "-c", FILE, key=key))
    say("the node wakes at", round((now() - began) * 1000), "ms")
    c.unpause(2)
    sleep(4)
    ended = [it for it in gateways if it.proc.poll() is not None]
    say(len(ended), "of 30 have ended:", [(it.proc.returncode, it.show(began)) for it in ended])
    return ended


main(test)
