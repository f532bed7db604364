"""Two clusters with keys of their own, whose files leave `name` at its default. In a blackout, one node of the second is
given its namesake's directory from the first. P243: it refuses to start. The control names the two clusters apart.
"""

from rig import *


def cluster(name):
    site = Site(cranes=3, planners=0, home=0)
    file = site.dir / "cluster.toml"
    file.write_text(file.read_text().replace("name = 'ledger'", f"name = '{name}'" * CONTROL))
    return site.up()


first = cluster("first")
first.end(how=signal.SIGTERM)
first.up().must("fill", "crane", 1000, 10)
first.end(how=signal.SIGTERM)
site = cluster("second")
assert site.stop(0, 1) == "delivered"
site.end()
shutil.rmtree(site.data(0))
shutil.copytree(first.data(0), site.data(0))
site.start()
site.ready(within=8)
if not site.alive(0) and "recovering" not in site.log(0):
    print("it refuses:", site.log(0)[-300:])
    sys.exit(0)
seen = (json.loads(site.run("read", "crane/0")[1]) or {}).get("seen")
print(
    site.brief(),
    "stop 1 was delivered, and the crane's latch has",
    seen,
    "| alive:",
    [site.alive(n) for n in site.nodes],
)
sys.exit(1)
