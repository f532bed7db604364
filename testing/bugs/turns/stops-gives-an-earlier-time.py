#!/usr/bin/env python3
"""One key stops two machines 3 s apart. `stops` must not list the second with the first one's time.

With --control two keys do.
"""

from rig import *


def test():
    cluster = Cluster(rigs(2) + MOTORS, TRIP)
    grant = "--priority safety --target rig --kind stop --kind resume".split()
    seven, eight = (Button(cluster, key=cluster.key(f"button-{n}", *grant)) for n in (7, 8))
    seven.until_delivered("rig/0", "stop", within=2000)
    sleep(3)
    (eight if CONTROL else seven).until_delivered("rig/1", "stop", within=2000)
    rows = json.loads(cluster.run("stops", "--json", check=True).stdout)["stops"]
    say(rows)
    return [row["actors"] for row in rows] != [["rig/0"], ["rig/1"]]


main(test)
