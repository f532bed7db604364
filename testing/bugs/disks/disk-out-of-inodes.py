"""Another program fills one node's disk with small files, until it has no inodes. P240: the node serves, and can be restarted.

The control fills the same disk with one large file.
"""

from rig import *

site = Site(cranes=3, planners=0, disks=400, kind="ext4", options="-N 4096").up()
load = site.load(stops=50)
if CONTROL:
    site.fill_disk(2)
else:
    try:
        for n in range(10_000):
            (site.volume(2) / f"small-{n}").write_text("x")
    except OSError as error:
        print(error.strerror, "after", n, "files")
site.say(load.take(3), site.brief())
site.end(2)
site.start(2)
ready = site.ready(2, within=10)
site.say("node-2 is ready" if ready else "node-2 does not start: " + site.log(2)[-300:])
sys.exit(not ready)
