#!/usr/bin/env python3
"""After `go-on-without --accept-loss` in a keeper's zone, a carrier of a healthy zone gets none of the set's new stops.

It joined while one of the keeper's nodes was down, and the other two then lost their disks. Its own shard has it in the
set, but asks the keeper only after a takeover.
--control: its leader is restarted afterwards.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

ENTRIES = rigs(1, 'node = "n0"') + rigs(1, 'node = "n3"') + MOTORS + changing("yard", '"rig/1"')


def test():
    c = Cluster(ENTRIES, TRIP, zones="aaabbb")
    b, gateway = Button(c), Gateway(c, "motor/0")
    b.do("rig/1", "")
    sleep(0.5)
    c.kill(5)
    b.joins("rig/0", "join yard")
    need(b.reached("yard") == ["rig/0", "rig/1"], "it has not joined")
    c.kill(3, 4)
    for n in (3, 4):
        shutil.rmtree(f"{c.dir}/data/n{n}")
    for n in (3, 4, 5):
        c.start(n)
    sleep(3)
    said = c.run("go-on-without", "n3", "--accept-loss", "--timeout", "15")
    need(said.returncode == 0, said.stdout + said.stderr)
    say(said.stdout, said.stderr)
    c.healthy()
    if CONTROL:
        c.kill(0)
        c.start(0)
        c.healthy()
    Gateway(c, "motor/1")
    sleep(15)
    b, began = Button(c, "--braked"), now()
    say("the yard's stop:", b.send("yard", "stop", {"zone": "yard"}, how="broadcast"))
    for _ in range(10):
        b.do("rig/0", "drive 500")
        sleep(0.2)
    say("its gateway:", gateway.show(began))
    say(c.run("inspect", "rig/0").stdout, "status:", c.run("status").returncode)
    return "drive" in gateway.since(began)


main(test)
