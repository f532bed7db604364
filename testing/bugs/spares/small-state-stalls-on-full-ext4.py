#!/usr/bin/env python3
"""Root fills the nodes' ext4 disks once. Three cranes with next to no state get stops, each of which rewrites a latch of
4,000 bytes, or of the first number given. Every state stays far under 1 MiB, so stops should go on for good.
--control: the disks are tmpfs, filled likewise. `slow`: about 100 stops a second. Run it as root."""

from full import *

latch = next((int(it) for it in sys.argv[1:] if it.isdigit()), 4000)
site = UserSite(kind="tmpfs" if CONTROL else "ext4").up()
time.sleep(2)
for n in site.nodes:
    site.root_fills(n)
time.sleep(1.5)
step = 100 if latch > 500 else 1000
for seq in range(1, 120 * step, step):
    told = site.stops(seq, step, latch=latch, cranes=3)
    if told["delivered"] < step * 0.7:
        break
    time.sleep("slow" in sys.argv)
site.say(f"after {seq + step - 1} stops:", dict(told))
time.sleep(5)
told = site.stops(seq + step, 30, latch=latch, cranes=3)
site.say("5 s later:", dict(told))
for n in site.nodes:
    snapshots = [it.read_bytes() for it in site.data(n).glob("equipment/*.snapshot")]
    sizes = [min(len(it), int.from_bytes(it[-8:], "little")) >> 10 for it in snapshots]
    print(f"node-{n}:", site.files(n)["equipment"], "; KiB in its snapshots:", sizes)
print(site.brief().count("disk_hung"), "nodes report disk_hung")
sys.exit(told["delivered"] < 25)
