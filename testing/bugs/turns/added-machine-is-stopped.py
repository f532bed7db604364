#!/usr/bin/env python3
"""A new machine with no trip is added to a fixed set that is stopped. It must not drive, not even after a restart.

With --control the set is then resumed, and it must drive. With --two-edits its endpoint comes later, at a full stop.
With --replace the old member leaves, so that no shard of the set has run.
"""

from rig import *


def test():
    members = rigs(1, 'sets = ["yard"]')
    cluster = Cluster(members + MOTORS)
    button = Button(cluster)
    button.until_delivered("yard", "stop", how="broadcast", within=1000)
    button.proc.kill()
    winch, is_later = '[[endpoint]]\nname = "winch"\nfrom = ["rig/1"]\n', "--two-edits" in sys.argv
    if "--replace" in sys.argv:
        cluster.run("park", "rig/0", check=True)
        cluster.edit("cluster.toml", 'sets = ["yard"]', "")
    cluster.write("cluster.toml", members + winch * (not is_later), "a")
    need(cluster.run("apply", "--full-stop").returncode != 0, "a full stop has added a machine")
    cluster.run("apply", check=True)
    cluster.write("cluster.toml", winch * is_later + '[settings]\ntick = "5ms"\n', "a")
    cluster.change_at_full_stop()
    cluster.release()
    button, gateway = Button(cluster), Gateway(cluster, "winch")

    def drives():
        button.until_delivered("rig/1", "plain", {"then": "send @winch drive control 2000"}, "control", 2000)
        sleep(1)
        return "drive" in gateway.since(0)

    # Every new machine is held, so only `stops` shows whether it is under its set's stop too.
    if "--replace" not in sys.argv:
        wait_for("stop of the new machine", lambda: "rig/1" in cluster.run("stops").stdout, 40)
    if not CONTROL and drives():
        return True
    button.until_delivered("yard", "resume", how="broadcast", within=1000)
    wait_for("a move", drives, 30)


main(test)
