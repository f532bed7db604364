#!/usr/bin/env python3
"""All nodes of a zone come back with empty disks. With no order from an operator the zone starts anew, although another
zone has had its messages. Its stopped machine drives, while the set that it is in is still stopped, and `status` is healthy.

--control   one of the three nodes keeps its disk
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/turns"))
from rig import *

OFFICE, YARD = (0, 1, 2), (3, 4, 5)


def test() -> bool:
    entries = rigs(2, 'node = "n0"') + rigs(1, 'node = "n3"') + MOTORS
    c = Cluster(
        entries + changing("yard", '"rig/0", "rig/2"', more='kept_by = ["rig/0"]'), TRIP, zones="aaabbb"
    )
    b, first = Button(c), [Gateway(c, f"motor/{n}") for n in (0, 2)]
    b.do("rig/2", "count before; send rig/0 plain control 1000 | count from-yard")
    need(b.reached("yard", "stop") == ["rig/0", "rig/2"], "the stop failed")
    sleep(1)
    c.kill(*YARD)
    first[1].proc.kill()
    for n in YARD[CONTROL:]:
        shutil.rmtree(f"{c.dir}/data/n{n}")
    for n in YARD:
        c.start(n)
    sleep(5)
    began = now()
    gateway = Gateway(c, "motor/2", wait=False)
    sleep(3)
    say("drive:", b.send("rig/2", "plain", {"then": "drive 500"}, "control", 2000))
    sleep(0.5)
    status = json.loads(c.run("status", "--json").stdout)
    say("troubles:", status["troubles"], [it["trouble"] for it in status["shards"]])
    say("its gateway:", gateway.show(began))
    if not CONTROL and "drive" not in gateway.since(began):
        named = {it["trouble"].split("`")[-2] for it in status["shards"] if it["trouble"]}
        need(len(named) == 1, f"status names {named}")
        say(c.run(*named.pop().split(), check=True).stdout)
        b.do("rig/2", "drive 500", within=5000)
        sleep(2)
        say("after the order:", gateway.show(began))
    if not CONTROL:
        b.joins("rig/1", "join yard")
        say({it: [b.where(it)[part] for part in ("stopped", "counts")] for it in ("rig/0", "rig/1", "rig/2")})
    return "drive" in gateway.since(began)


main(test)
