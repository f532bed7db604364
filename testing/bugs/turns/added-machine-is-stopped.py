#!/usr/bin/env python3
"""A new machine with no trip is appended to the cluster file, in a fixed set that is stopped. It must not drive.

With --control the set has been resumed, and it must drive. With --two-edits its endpoint comes later.
With --replace the old member leaves, so that no shard of the set has run.
"""

from rig import *


def test():
    members = rigs(1, 'sets = ["yard"]')
    cluster = Cluster(members + MOTORS)
    button = Button(cluster)
    for kind in ["stop", "resume"][: 1 + CONTROL]:
        button.until_delivered("yard", kind, how="broadcast", within=1000)
    button.proc.kill()
    winch = '[[endpoint]]\nname = "winch"\nfrom = ["rig/1"]\n'
    for edit in [members, winch] if "--two-edits" in sys.argv else [members + winch]:
        if "--replace" in sys.argv and edit != winch:
            cluster.edit("cluster.toml", 'sets = ["yard"]', "")
        cluster.write("cluster.toml", edit, "a")
        cluster.change_at_full_stop()
        cluster.release()
    button, gateway = Button(cluster), Gateway(cluster, "winch")

    def drives():
        button.until_delivered("rig/1", "plain", {"then": "send @winch drive control 2000"}, "control", 2000)
        sleep(1)
        return "drive" in gateway.since(0)

    if not CONTROL:
        if drives():
            return True
        button.until_delivered("yard", "resume", how="broadcast", within=1000)
    wait_for("a move", drives, 30)


main(test)
