#!/usr/bin/env python3
"""Another program fills the disk of one node of three, once. The cranes go on getting ordinary messages,
which the other two nodes serve. Then the full node is killed and started again, twice. Then another node dies, and
stops are sent. The disks are tmpfs, or with `ext4` ext4 that root fills. `small`: the cranes have
1 KB of state, not 1.2 MB. --control: the cranes get no messages while the disk is full. Run it as root."""

from full import *

site = UserSite(kind="ext4" if "ext4" in sys.argv else "tmpfs").up()
site.must("fill", "crane", 1000 if "small" in sys.argv else 1_200_000, 1)
time.sleep(2)
site.root_fills(2)
time.sleep(1.5)
outcomes = collections.Counter()
for first in range(1, 1 if CONTROL else 6000, 200):
    message = {"from": 2, "edit": {"Patch": 4000}, "pad": [], "pad_sum": 0}
    lines = "".join(
        json.dumps({"to": f"crane/{seq % 3}", "kind": "op", "message": {**message, "seq": seq}}) + "\n"
        for seq in range(first, first + 200)
    )
    send = [LEDGER, "send", "--within", "2s", "--window", "50"]
    said = sp.run(send, cwd=site.dir, input=lines, capture_output=True, text=True).stdout
    outcomes.update(re.findall(r'"outcome": ?"(\w+)"', said))
site.say(dict(outcomes), site.files(2)["equipment"])
failed = 0
for _ in range(2):
    site.end(2)
    site.start(2)
    site.ready(2, within=4)
    if not site.alive(2):
        failed += 1
        site.say("node-2 does not start:", *site.log(2).split()[-14:], site.files(2)["equipment"])
        assert "space" in site.log(2)
site.end(0)
time.sleep(3)
told = site.stops(1, 30, cranes=3)
site.say("stops after node-0 has died:", dict(told))
site.free_disk(2)
if not site.alive(2):
    site.start(2)
site.start(0)
assert site.ready(0)
time.sleep(2)
site.say("stops once there is room and node-0 is back:", dict(site.stops(31, 30, cranes=3)))
seen = [json.loads(site.must("read", f"crane/{n}"))["seen"].get("2", []) for n in range(3)]
print(sum(last - first + 1 for runs in seen for first, last in runs), "messages are in the cranes' states")
print(failed, "of 2 starts failed")
sys.exit(bool(failed) or told["delivered"] < 25)
