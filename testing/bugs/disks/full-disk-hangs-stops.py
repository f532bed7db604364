"""Another program fills the disks once. P240: the nodes go on serving stops.

Three nodes, three cranes, 200 plain stops a second for 40 s, and no other fault. The control fills no disk.
With `ext4`, the volumes are ext4 on loop devices.
"""

from rig import *

site = Site(cranes=3, planners=0, home=0, disks=400, kind="ext4" if "ext4" in sys.argv else "tmpfs").up()
load, delivered = site.load(stops=200), 0
time.sleep(1)
for n in [] if CONTROL else site.nodes:
    site.fill_disk(n)
for _ in range(8):
    outcomes = load.take(5)
    delivered += outcomes.get("stop ok", 0)
    site.say(
        outcomes,
        "| node-0 has",
        len(list(site.data(0).glob("equipment/segment*"))),
        "equipment segments, and a reserve of",
        (site.data(0) / "reserve").stat().st_size >> 10,
        "KiB",
    )
print(delivered, "stops were delivered.", site.brief())
sys.exit(outcomes.get("stop ok", 0) < 500)
