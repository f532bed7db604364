#!/usr/bin/env python3
"""Three equipment shards have 12 MB of state each. The nodes are stopped, and their directories are left without `next-*`, as
after an upgrade or a backup that leaves those out. Each disk then has 100 MB free, or the first number given. The nodes
start, and nothing else writes to the disks. Ordinary messages should be served.
`large`: the shards have 18 MB each, the disks 120 MB free, and up to 30,000 stops follow that each rewrite a latch of 4 KB.
--control: the disks have 300 MB free. Run it as root."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("testing/bugs/spares"))
from full import *

large = "large" in sys.argv
leave = 300 if CONTROL else next((int(it) for it in sys.argv[1:] if it.isdigit()), 120 if large else 100)
site = Site(cranes=18 if large else 12, disks=600).up()
site.must("fill", "crane", 3_000_000, 1)
time.sleep(3)
site.end(how=signal.SIGTERM)
for n in site.nodes:
    for file in site.data(n).glob("*/next-*"):
        file.unlink()
    site.fill_disk(n, leave * MB)


def free():
    return [shutil.disk_usage(site.volume(n)).free // MB for n in site.nodes]


site.say("MB free before the start:", free())
site.up()
time.sleep(8)
held = [sum(it.stat().st_size for it in site.data(n).glob("*/next-*")) // MB for n in site.nodes]
site.say("MB free:", free(), "MB in next-*:", held)
served = 0
for kind, priority in ("crane", "control"), ("crane", "normal"), ("planner", "normal"):
    message = {"from": 2 + len(priority), "edit": {"Patch": 10}, "pad": [], "pad_sum": 0}
    lines = "".join(
        json.dumps({"to": f"{kind}/{seq % 3}", "kind": "op", "message": {**message, "seq": seq}}) + "\n"
        for seq in range(1, 31)
    )
    send = [LEDGER, "send", "--priority", priority, "--within", "2s", "--window", "30"]
    said = sp.run(send, cwd=site.dir, input=lines, capture_output=True, text=True).stdout
    told = collections.Counter(re.findall(r'"outcome": ?"(\w+)"', said))
    assert told, said
    site.say(kind, priority, dict(told))
    served += told["delivered"]
for seq in range(1, 30_000 if large else 2, 100):
    told = UserSite.stops(site, seq, 100, latch=4000, cranes=3)
    if told["delivered"] < 50:
        break
site.say(f"the last 100 of {seq + 99} stops:", dict(told), "MB free:", free())
time.sleep(3)
told = UserSite.stops(site, seq + 100, 30, latch=4000, cranes=3)
site.say("3 s later:", dict(told))
print(site.brief())
sys.exit(served < 80 or told["delivered"] < 25)
