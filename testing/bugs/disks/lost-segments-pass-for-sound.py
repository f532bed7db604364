"""Two of a shard's three disks are damaged. P43: the shard waits, and overwrites nothing.

node-2 is down while a stop is delivered. Then the other two are stopped, and lose their segments (`*.log`), as to a
job that clears out logs or a backup that skips them. All three start. With `zeroed`, the files are there and hold zeros.
The control damages the same two nodes' checkpoints instead.
"""

from rig import *

site = Site(cranes=3, planners=0, home=0).up()
assert site.stop(0, 1) == "delivered"
site.end(how=signal.SIGTERM)  # any earlier restart, so that the first checkpoint has been replaced
site.up()
site.end(2, how=signal.SIGTERM)
time.sleep(0.3)
assert site.stop(0, 2) == "delivered"
site.end(0, 1, how=signal.SIGTERM)
for n in 0, 1:
    for file in site.data(n).glob("equipment/*.checkpoint" if CONTROL else "*/*.log"):
        file.write_bytes(bytes(file.stat().st_size)) if CONTROL or "zeroed" in sys.argv else file.unlink()
site.start()
if not site.ready(within=8):
    print("it waits:", site.brief())
    sys.exit(0)
seen = json.loads(site.must("read", "crane/0"))["seen"]
print(
    site.brief(),
    "warnings:",
    [line for n in site.nodes for line in site.log(n).splitlines() if "WARN" in line],
)
print("stops 1 and 2 were delivered, and the crane's latch has", seen)
sys.exit(seen.get("1") != [[1, 2]])
