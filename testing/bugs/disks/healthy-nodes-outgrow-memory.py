"""A node comes back with an empty disk, and dies again while it catches up. The state is 36 MB, in the usual six shards.
P238: the two healthy nodes stay within 3 x their state + 500 MB of memory.

Writes of 100 KB go on throughout. The control lets the node catch up before it dies.
"""

from rig import *

site, state = Site(cranes=180, planners=180).up(), 36
site.must("fill", "", 100_000, 1)
site.end(2)
shutil.rmtree(site.data(2))
site.start(2)
if CONTROL:
    assert site.ready(2)
    time.sleep(2)
else:
    while "recovering" not in site.log(2):
        time.sleep(0.01)
    time.sleep(float(os.environ.get("DIES_AFTER", 0.25)))
    assert "is ready" not in site.log(2)
site.end(2)
writer = sp.Popen([LEDGER, "fill", "", "100000", "100000"], cwd=site.dir, stderr=sp.DEVNULL)
atexit.register(writer.kill)
for _ in range(10):
    time.sleep(4)
    site.say("MB of memory on node-0 and node-1:", site.memory(0), site.memory(1))
peak, bound = max(site.memory(n, "VmHWM") for n in (0, 1)), 3 * state + 500
print(f"a healthy node peaked at {peak} MB, against {bound}")
sys.exit(peak > bound)
