#!/usr/bin/env python3
"""`apply` takes an interlock out, from another directory. All nodes later restart with their own files, which still have it.

Either the interlock holds, or `status` fails. With --control nobody applies anything.
"""

import sys

from common import *


def test():
    lock = '[[synchronizer]]\nname = "lane"\nscope = ["rig"]\n[[synchronizer.interlock]]\nmessage = "drive"\nafter = "enter"\nuntil = "exit"\n'
    c = Cluster(rigs(1) + MOTORS, TRIP + lock)
    if not CONTROL:
        c.write("new.toml", c.run("layout").stdout.replace('"rules.toml"', '"new-rules.toml"'))
        c.write("new-rules.toml", TRIP)
        need(command(c, "apply", "-c", "new.toml").returncode == 0, "not applied")
    c.down()
    command(c, "check")
    c.start(0, 1, 2)
    c.healthy()
    c.release()
    gateway, operator = Gateway(c, "motor/0"), Button(c)
    sleep(1.5)
    operator.must("rig/0", "enter", None, "control", 1000)
    return drives(operator, "rig/0", gateway) and command(c, "status").returncode == 0


main(test)
