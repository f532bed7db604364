#!/usr/bin/env python3
"""One node of three is cut off while `apply` adds a machine. It then hears clients again, but not yet the other nodes.
The machine's gateway starts with the earlier cluster file and a key of its own. It must find its endpoint.

With `new` it has the new file, and with `seeds` that node as its seed. With `--control` the whole cut has healed.
"""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

FILE = (
    "new.toml"
    if "new" in sys.argv
    else "tidegate://127.0.1.3:7400"
    if "seeds" in sys.argv
    else "cluster.toml"
)


def test():
    c = Cluster(rigs(3) + MOTORS, TRIP)
    sleep(1)
    c.cut("ip saddr 127.0.1.3", "ip daddr 127.0.1.3")
    sleep(1.5)
    c.write("new.toml", c.run("layout").stdout + rigs(1) + MOTORS)
    done = c.run("apply", "-c", "new.toml", "--timeout", "30")
    need(done.returncode == 0, done.stderr)
    key = c.key("gateway-3", "--endpoint", "motor/3", "-c", "new.toml")
    peers = "{127.0.1.1,127.0.1.2}"
    ways = f"ip saddr 127.0.1.3 ip daddr {peers}", f"ip daddr 127.0.1.3 ip saddr {peers}"
    nft("flush chain ip cut in\n" + "".join(f"add rule ip cut in {way} drop\n" for way in ways))
    if CONTROL:
        c.heal()
    sleep(2)
    ended = 0
    for _ in range(5):
        words = ["watch", "--as", "motor/3", "-c", FILE, "--key", key]
        gateway = c.spawn(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        sleep(1.5)
        ended += gateway.poll() is not None
        gateway.terminate()
        say("exit", gateway.wait(), " ".join(gateway.stdout.read().split())[:170])
    return ended


main(test)
