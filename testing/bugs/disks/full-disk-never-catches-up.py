"""Another program fills one node's disk. The node is killed, and started again once its shard has logged 3 MB more.
P240: it can be restarted, and serves stops. The shard's state is under 100 KB.

Then another node dies, which a shard must survive. The control fills no disk.
"""

from rig import *

site = Site(cranes=3, planners=0, home=0, disks=400).up()
load = site.load(stops=50)
time.sleep(1)
if not CONTROL:
    site.fill_disk(2)
site.say("before:", load.take(2))
site.end(2)
site.must("fill", "crane", 20_000, 50)
site.say("node-2 is down:", load.take(2))
site.start(2)
ready = site.ready(2, within=15)
site.say("node-2 is ready:", ready, load.take())
print(site.brief(), site.log(2)[-600:], sep="\n")
site.end(1)
load.take(3)
after = load.take(4)
site.say("then node-1 dies:", after)
sys.exit(not ready or after.get("stop ok", 0) < 100)
