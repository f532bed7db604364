"""Two nodes of three restart, while the third's disk takes 0.7 s a sync. Every sync succeeds.
P13, P43: with all three nodes there, the shards serve again. The control's disk takes 0.3 s.
"""

from rig import *

site = Site(cranes=3, planners=3).up()
site.say("before:", [site.stop(crane, 1) for crane in range(3)])
site.end(0, 1)
site.disk(2, delay_us=300_000 if CONTROL else 700_000)
site.start(0, 1)
site.ready(0, 1, within=30)
stops = [site.stop(crane, 2) for crane in range(3)]
site.say("after:", stops, site.brief())
sys.exit(stops != ["delivered"] * 3)
