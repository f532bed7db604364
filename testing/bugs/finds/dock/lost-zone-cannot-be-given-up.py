#!/usr/bin/env python3
"""One of two zones is lost. After `--accept-loss`, the `go-on-without` that `status` prints never ends.

Three new nodes are appended to that zone, and run. The operator does what `status` says.

  --control    two of the zone's nodes are lost, and one of the other's.
"""

import re

from common import *

KEY = ["--key", "keys/cluster.key"]


def test():
    zones = ("main",) * 3 + ("east",) * 3
    c = Cluster(rigs(3, 'zone = "main"') + rigs(3, 'zone = "east"') + MOTORS, TRIP, zones=zones)
    sleep(2)
    c.kill(*(lost := (0, 4, 5) if CONTROL else (3, 4, 5)))
    text = must(c, "layout", *KEY)
    for n in lost:
        text = text.replace(f'name = "n{n}"\n', f'name = "n{n}"\nretired = true\n')
    for n in (6, 7, 8):
        text += f'[[node]]\nname = "n{n}"\naddress = "{c.ip(n)}:7400"\nzone = "east"\n'
    c.write("cluster.toml", text)
    say(must(c, "apply", "--accept-loss", *KEY))
    c.start(6, 7, 8)
    sleep(5)
    offer = lambda: re.search(r"`(go-on-without n\d n\d.*?)`", c.run("status").stdout)
    if not CONTROL and not offer():
        need("take `retired` off" in c.run("status").stdout, "`status` gives no advice")
        c.write("cluster.toml", text.replace("retired = true\n", ""))
        must(c, "apply", *KEY)
        sh(f"cd {c.dir}; rm -r data/n[345]")
        c.start(*lost)
        sleep(5)
    advice = wait_for("advice", offer)[1]
    done = c.run(*advice.split(), "--timeout", "20")
    say(advice, "exits with", done.returncode, done.stderr)
    return done.returncode != 0


main(test)
