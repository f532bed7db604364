#!/usr/bin/env python3
"""One zone stop trips the gateway of a member that has retired. Its default stops are then refused without end, and each is a
failed stop to `status`, the metrics and the history.

`yard` has rig/0 and rig/1, each with a gateway. rig/1 retires. The zone is stopped once and resumed.
  --control   rig/1 has no gateway
"""

from common import *


def test():
    c = Cluster(rigs(2) + MOTORS + '[[set]]\nname = "yard"\nmembers = ["rig"]\n', TRIP)
    _member, b = Gateway(c, "motor/0"), Button(c)
    gateway = None if CONTROL else Gateway(c, "motor/1")
    b.do("rig/1", "retire")
    sleep(1)
    began = now()
    say("the stop:", b.send("yard", "stop", how="broadcast", within=500))
    sleep(0.5)
    say("the resume:", b.send("yard", "resume", how="broadcast", within=500))
    # The trouble of those two refusals stands for a minute.
    sleep(70)
    status = c.run("status")
    say("70 s later `status` says:", brief(status, 200))
    recent = c.run("history", "--since", "5s").stdout.splitlines()
    say(len(recent), "events in the last 5 s:", recent[-1:])
    say("its gateway:", gateway and gateway.show(began))
    # A healthy cluster still lists its past troubles.
    return (
        status.returncode != 0 and "stop_failed" in status.stdout or any("retired" in line for line in recent)
    )


main(test)
