#!/usr/bin/env python3
"""After three hung turns an actor runs nothing more on that leader. Its messages are accepted and missed, its timer neither
runs nor is reported, and the cluster is called healthy.

  --control   two turns hang
"""

from rig import *


def test():
    c = Cluster(rigs(2, 'node = "n0"') + MOTORS)
    b = Button(c)
    b.do("rig/0", "timer plain 4000 0 | send rig/1 plain control 1000 | count timer")
    logged = os.path.getsize(c.dir + "/n0.log")
    for _ in range(2 if CONTROL else 3):
        say("hang:", b.send("rig/0", "plain", {"then": "hang"}, "control", 200))
        sleep(0.3)
    sleep(15)
    words = [c.run("accepted", "rig/0").stdout.strip() for _ in range(3)]
    status = c.run("status")
    say("sound messages, 15 s later:", words)
    say("the timer, due 12 s ago, has run:", "timer" in b.where("rig/1")["counts"])
    say(
        "status exits",
        status.returncode,
        "| logged since the hangs:",
        open(c.dir + "/n0.log").read()[logged:].splitlines(),
    )
    return all(it.startswith("accepted=true Missed") for it in words) and status.returncode == 0


main(test)
