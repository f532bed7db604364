#!/usr/bin/env python3
"""After a restore of copies that were made node by node, a shared interlock admits more than `at_most`.

crane/0 and crane/1 share a lane with room for one. Its keeper is on three other nodes. The keeper's nodes are copied,
crane/0 enters, and the cranes' nodes are copied. After the restore crane/0 is inside, and crane/1 enters too.
--keeper-last   the cranes' nodes are copied while crane/0 is inside, and the keeper's after it has left
--control       all nodes are stopped for the copies
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/rules"))
from rig import *

ENTRIES = "".join(
    f'[[actors]]\ntype = "crane"\ncount = {count}\nequipment = true\nnode = "node-{n}"\n'
    for count, n in [(2, 0), (1, 3)]
)
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{ message = "enter", after = "enter", until = "leave", key = "key", at_most = 1, shared = true, kept_by = ["crane/2"] }]
"""
CRANES, KEEPER, LANE = (0, 1, 2), (3, 4, 5), msg(key="lane")


def test() -> bool:
    cluster = Cluster(ENTRIES, RULES, nodes=6)
    copy = lambda n: shutil.copytree(f"{cluster.dir}/data/node-{n}", f"{cluster.dir}/backup/node-{n}")

    def one_by_one(nodes: tuple[int, ...]) -> None:
        for n in nodes:
            cluster.stop(n)
            CONTROL or copy(n)
            cluster.start(n)
            cluster.ready(n)
            time.sleep(1.5)

    client = cluster.sender()
    if "--keeper-last" in sys.argv:
        client.must("crane/0", "enter", LANE)
        one_by_one(CRANES)
        CONTROL or client.must("crane/0", "leave", LANE)
        one_by_one(KEEPER)
    else:
        one_by_one(KEEPER)
        client.must("crane/0", "enter", LANE)
        one_by_one(CRANES)
    cluster.down()
    for n in range(6 * CONTROL):
        copy(n)
    client.process.kill()
    shutil.rmtree(f"{cluster.dir}/data")
    os.rename(f"{cluster.dir}/backup", f"{cluster.dir}/data")
    cluster.up()
    time.sleep(3)
    client = cluster.sender()
    for _ in range(3):
        result = client.send("crane/1", "enter", LANE)
        print("crane/1 enters:", result["outcome"], result.get("detail", ""))
        if result["outcome"] == "delivered":
            break
    turns = [turn for turn in cluster.turns("crane/0", "crane/1") if turn["kind"] in ("enter", "leave")]
    show(turns)
    status = cluster.run("status")
    print(f"status exits with {status.returncode}:", status.stdout.splitlines()[0])
    if sum(1 if turn["kind"] == "enter" else -1 for turn in turns) > 1:
        return True
    client.must("crane/0", "leave", LANE)
    if not CONTROL:
        print(status.stdout)
        assert "tidegate release lane/interlock" in status.stdout
        assert cluster.run("release", "lane").returncode != 0
        print(cluster.run("release", "lane/interlock", check=True).stdout)
    client.must("crane/1", "enter", LANE)
    return False


main(test)
