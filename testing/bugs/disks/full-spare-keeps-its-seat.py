"""A node dies in a zone with two spares, one of which has a full disk. P42, P231: the shard is given a working replica.

The control fills no disk.
"""

from rig import *

site = Site(nodes=5, cranes=3, planners=0, home=0, disks=400, settings="replace_after = '3s'").up()
site.must("fill", "crane", 30_000, 20)
load = site.load(stops=20)
members = site.status()["shards"][0]["members"]
spares = [n for n in site.nodes if f"node-{n}" not in members]
if not CONTROL:
    site.fill_disk(spares[0])
time.sleep(2)
site.end(int(members[2][-1]))
time.sleep(15)
site.say(site.status()["shards"][0])
site.end(int(members[1][-1]))
load.take(3)
after = load.take(4)
site.say("then a second node dies:", after)
sys.exit(after.get("stop ok", 0) < 40)
