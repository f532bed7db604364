"""One follower's disk turns slow (50 ms a sync), while six MB of equipment state are rewritten over and over.
P238: the node stays within 3 x its state + 500 MB, of memory and of disk.

The control slows no disk. With `planner`, the same writes go to a planning shard.
"""

from rig import *

who, delay = "planner" if "planner" in sys.argv else "crane", int(os.environ.get("SYNC_MS", 50))
site = Site(cranes=60 * (who == "crane"), planners=60 * (who == "planner"), home=0).up()
site.disk(2, delay_us=0 if CONTROL else 1000 * delay)
writer = sp.Popen([LEDGER, "fill", who, "100000", "100000"], cwd=site.dir, stderr=sp.DEVNULL)
atexit.register(writer.kill)
memory, disk, bound = 0, 0, 3 * 6 + 500
for second in range(90):
    time.sleep(1)
    memory, disk = max(memory, site.memory(2, "VmHWM")), max(disk, site.stored(2))
    if second % 10 == 0:
        site.say(
            "MB of memory:",
            [site.memory(n) for n in site.nodes],
            "of disk:",
            [site.stored(n) for n in site.nodes],
            "| status exits with",
            site.run("status")[0],
        )
    if not site.alive(2) or disk > 2500:
        break
print("its files:", dict(collections.Counter(file.suffix for file in site.data(2).glob("*/*"))))
site.say(
    f"node-2 peaked at {memory} MB of memory and {disk} MB of disk, against {bound}, and",
    "runs" if site.alive(2) else "has ended: " + site.log(2)[-300:],
)
sys.exit(max(memory, disk) > bound or not site.alive(2))
