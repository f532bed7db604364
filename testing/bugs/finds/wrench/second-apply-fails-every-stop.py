#!/usr/bin/env python3
"""A new zone has not started, so its `apply` is unfinished. A second `apply` then makes every stop of a shared set fail.

The second adds one machine to the old zone, and to no set. It names neither the new zone nor the set.

  --control  the second change is a `key revoke`.
"""

import sys

from common import *


def test():
    c = Cluster(rigs(2, 'sets = ["quay"]') + MOTORS, TRIP)
    nodes = "".join(
        f'[[node]]\nname = "n{n}"\naddress = "{c.ip(n)}:7400"\nzone = "east"\n' for n in (3, 4, 5)
    )
    c.write("new.toml", must(c, "layout") + nodes + rigs(1, 'zone = "east"\nsets = ["quay"]') + MOTORS)
    c.start(3, args=["-c", "new.toml"])
    sleep(1)
    need(
        "have not started" in c.run("apply", "-c", "new.toml", "--timeout", "4").stderr,
        "no unfinished addition",
    )
    stop = "send quay stop --broadcast --priority safety --within 1s".split()
    must(c, *stop)
    c.write("next.toml", must(c, "layout") + rigs(1, 'node = "n0"') + MOTORS)
    said = c.run(*(["key", "revoke", "x"] if CONTROL else ["apply", "-c", "next.toml"]), "--timeout", "4")
    say(said.stdout + said.stderr)
    sleep(8)
    said = c.run(*stop)
    say("the quay's stop:", said.stdout, "exit code", said.returncode)
    return said.returncode


main(test)
