#!/usr/bin/env python3
"""An actor that has once left a changing set is added to its `members`. It stays out, and the zone's stop passes it by.

--stopped   rig/1 has never been in the set, and is added while the set is stopped: it gets no default stop, and drives
--control   rig/1 has never been in the set; with --stopped, it joins by a turn instead
"""

from rig import *


def test():
    stopped = "--stopped" in sys.argv
    c = Cluster(rigs(2) + MOTORS + changing("yard", '"rig/0"', more='kept_by = ["rig/0"]'), TRIP)
    b = Button(c)
    if stopped:
        need(b.reached("yard", "stop") == ["rig/0"], "the stop failed")
    elif not CONTROL:
        b.joins("rig/1", "join yard")
        b.do("rig/1", "leave yard")
    sleep(1)
    b.proc.kill()
    c.down()
    if not (stopped and CONTROL):
        c.edit("cluster.toml", 'members = ["rig/0"]', 'members = ["rig/0", "rig/1"]')
    c.up()
    gateway, b = Gateway(c, "motor/1"), Button(c, "--braked")
    sleep(2)
    began = now()
    if not stopped:
        _other = Gateway(c, "motor/0")
        say("stop:", b.send("yard", "stop", how="broadcast", within=500))
    elif CONTROL:
        b.joins("rig/1", "join yard")
    b.do("rig/1", "drive 500")
    sleep(0.5)
    say(
        "in yard:",
        b.reached("yard"),
        "| stopped:",
        [it for it in ("rig/0", "rig/1") if b.where(it)["stopped"]],
        "| rig/1's gateway:",
        gateway.show(began),
    )
    return "drive" in gateway.since(began)


main(test)
