#!/usr/bin/env python3
"""A spare host that once tried a backup replaces a broken one, with an empty data directory. The real cluster takes the trial's layout.

--control  the spare's layouts/ is deleted too.
--own-address  the spare keeps the address that it had in the trial, and `apply` gives n2 that.
"""

import shutil
import sys

from common import *

GATE = '[[synchronizer]]\nname = "gate"\nscope = ["rig"]\n[[synchronizer.requires]]\nmessage = "enter"\nafter = "beat"\n'


def test():
    c = Cluster(rigs(3) + MOTORS, TRIP)
    must(c, "backup", "monday")
    site = Cluster(rigs(3) + MOTORS, TRIP, start=False)
    for key in ("cluster.key", "operator.key"):
        shutil.copy(f"{c.dir}/keys/{key}", f"{site.dir}/keys/{key}")
    site.edit("cluster.toml", "127.0.1.", "127.0.2.")
    must(site, "restore", f"{c.dir}/monday")
    site.start(0, 1, 2)
    site.healthy()
    sleep(2)
    site.down()
    sh(f"rm -r {site.dir}/data")
    if CONTROL:
        sh(f"find {site.dir} -name layouts -prune -exec rm -r {{}} +")
    for name in ("lost-1", "lost-2"):  # Any changes that count the versions on.
        must(c, "key", "revoke", name)
    apply(c, rules=TRIP + GATE)
    _motor, button = Gateway(c, "motor/0"), Button(c)

    c.kill(2)
    if "--own-address" in sys.argv:
        c.write("new.toml", must(c, "layout").replace("127.0.1.3:", "127.0.2.3:"))
        say(must(c, "apply", "-c", "new.toml"))
        c.write("cluster.toml", c.read("new.toml"))
    for name in ("cluster.toml", "rules.toml"):
        site.write(name, c.read(name))
    site.start(2)
    sleep(8)
    say(c.run("status").stdout, "\nn0 logs:\n" + "\n".join(c.read("n0.log").splitlines()[-6:]))
    say("the spare logs:\n" + "\n".join(site.read("n2.log").splitlines()[-6:]))
    say(
        "n0 has:",
        [
            it
            for it in c.run("layout", "--data", "data/n0").stdout.splitlines()
            if "address" in it or "ersion" in it
        ],
    )
    say("`enter` with no permit:", entered := button.send("rig/0", "enter", None, "control", 500))
    say("a stop:", stopped := button.send("rig/0", "stop", within=1000))
    return entered[-1]["outcome"] == "delivered" or stopped[-1]["outcome"] != "delivered"


main(test)
