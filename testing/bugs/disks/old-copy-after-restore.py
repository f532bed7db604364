"""One node gets an older copy of its own directory, and the other two disks are intact. P14, P244: nothing is lost.

Backups are taken on Monday, Tuesday and Wednesday, as documented. Then Monday's is restored on every node, as documented.
The cluster runs on and delivers a stop. In a blackout node-0 loses its disk, and is given its latest backup: Wednesday's.
The control gives it Monday's. With `running` there is no blackout: only node-0 restarts.
"""

from rig import *

site = Site(cranes=3, planners=0, home=0).up()


def backup(day):
    site.end(how=signal.SIGTERM)
    for n in site.nodes:
        shutil.copytree(site.data(n), site.dir / f"{day}-{n}")
    site.up()


def put_back(day, n):
    shutil.rmtree(site.data(n))
    shutil.copytree(site.dir / f"{day}-{n}", site.data(n))


def stops():
    return (json.loads(site.run("read", "crane/0")[1]) or {}).get("seen", {}).get("1")


assert site.stop(0, 1) == "delivered"
for day in "monday", "tuesday", "wednesday":
    backup(day)
    site.must("fill", "crane", 30_000, 20)
site.end(how=signal.SIGTERM)
[put_back("monday", n) for n in site.nodes]
site.up()
assert site.stop(0, 2) == "delivered" and stops() == [[1, 2]]
down = [0] if "running" in sys.argv else site.nodes
site.end(*down)
put_back("monday" if CONTROL else "wednesday", 0)
site.start(*down)
site.ready(within=10)
site.say("further stops:", site.load(stops=50).take(8))
ended = {n: re.findall(r"cannot apply[^\\]*|$", site.log(n))[0] for n in site.nodes if not site.alive(n)}
seen = stops()
print(
    site.brief(),
    "nodes that have ended:",
    ended,
    "\nstops 1 and 2 were delivered, and the crane's latch has",
    seen,
)
sys.exit(seen != [[1, 2]] or bool(ended))
