#!/usr/bin/env python3
"""Once a machine that `apply` added has retired by itself (`cx.retire()`), every `apply --full-stop` is refused.

--control    the machine that retires is one of the first.
"""

from common import *


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP)
    sleep(1)
    apply(c, rigs(1, 'sets = ["quay"]') + MOTORS)
    sleep(3)
    Button(c).do("rig/0" if CONTROL else "rig/3", "retire")
    show(c, "actors")
    c.write("cluster.toml", '[settings]\ntick = "5ms"\n', "a")
    done = show(c, "apply", "--full-stop", "--timeout", "8")
    if done.returncode:
        show(c, "status", lines=2)
        show(c, "park", "rig/3", "--timeout", "5")
        c.write("cluster.toml", must(c, "layout") + '[[retired]]\nactors = ["rig/3"]\n')
        show(c, "apply", "--timeout", "8")
        c.write("cluster.toml", '[settings]\ntick = "5ms"\n', "a")
        show(c, "apply", "--full-stop", "--timeout", "8")
    return done.returncode != 0


main(test)
