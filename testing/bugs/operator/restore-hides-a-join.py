#!/usr/bin/env python3
"""Six nodes are backed up one by one while the cluster runs. Between two copies, an actor joins a set and leaves it. After the
restore it joins again, and is told `joined`. The set's stops then pass it by. --control makes no trip between the copies."""

from lib import *


def test():
    site = Site(ledger("v1"), nodes=6)
    site.set_entries(
        '[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\nzone = "north"\n\n'
        '[[actors]]\ntype = "cell"\ncount = 1\nequipment = true\nzone = "south"\n\n'
        '[[set]]\nname = "yard"\nmembers = ["cell/1"]\nmay_join = ["cell"]\n'
    )
    for n in range(6):
        name = f'name = "node-{n}"\n'
        site.write(
            "cluster.toml",
            site.read("cluster.toml").replace(name, f'{name}zone = "{"north" if n < 3 else "south"}"\n'),
        )
    site.up(*range(6))

    def cross(join="", leave=""):
        site.must("send", "cell/0", "cross", json.dumps({"join": join, "leave": leave}), "--within", "1s")
        time.sleep(2.5)

    for n in range(6):
        if n == 3 and not CONTROL:
            cross(join="yard")
            cross(leave="yard")
        site.stop(n)
        shutil.copytree(site.path(f"data/node-{n}"), site.path(f"backup/node-{n}"))
        site.up(n)
    site.stop(*range(6))
    shutil.rmtree(site.path("data"))
    shutil.copytree(site.path("backup"), site.path("data"))
    site.up(*range(6))

    cross(join="yard")
    need(site.dump("cell/0")["reports"] == ["joined"], "it has not joined")
    site.show("inspect", "cell/0")
    site.show("send", "yard", "stop", "--broadcast", "--priority", "safety", "--within", "1s")
    is_stopped = site.dump("cell/0")["stopped"]
    print("cell/0 is stopped:", is_stopped)
    return not is_stopped


main(test)
