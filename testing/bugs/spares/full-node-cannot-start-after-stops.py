#!/usr/bin/env python3
"""Each equipment shard has 1.2 MB of state. Another program fills the disks once, and stops go on until they fail. Then
each node is killed and started again, twice. The disks are tmpfs, or with `ext4` ext4 that root fills.
--control: only 300 stops are sent. Run it as root."""

from full import *

site = UserSite(kind="ext4" if "ext4" in sys.argv else "tmpfs").up()
site.must("fill", "crane", 1_200_000, 1)
time.sleep(2)
for n in site.nodes:
    site.root_fills(n)
time.sleep(1.5)
for seq in range(1, 300 if CONTROL else 20_000, 100):
    told = site.stops(seq, 100, latch=4000, cranes=3)
    if told["delivered"] < 50:
        break
site.say(f"after {seq + 99} stops:", dict(told))
failed = []
for n in site.nodes * 2:
    site.end(n)
    site.start(n)
    site.ready(n, within=2)
    if not site.alive(n):
        failed.append(n)
        site.say(f"node-{n} does not start:", *site.log(n).split()[-14:], site.files(n)["equipment"])
        assert "space" in site.log(n)
print(len(failed), "of 6 starts failed")
sys.exit(bool(failed))
