#!/usr/bin/env python3
"""After a restore from copies that were made node by node, keys of a shared rule are stuck on a healthy cluster.

crane/0 takes `tick`s under a shared separation of 1 ms, which crane/1 keeps on three other nodes. Each node in turn is
stopped, copied and started, and on the way node-0 and node-1 are twice restarted together (once does in half of the
runs). After the restore each key must pass again.
--control: all nodes are stopped for the copies.
"""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

KEYS = [f"k{n}" for n in range(20)]
ENTRIES = "".join(
    f'[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nnode = "node-{n}"\n' for n in (0, 3)
)
RULES = """[[synchronizer]]
name = "lane"
scope = ["crane"]
separation = [{ message = "tick", after = "tick", key = "key", at_least = "1ms", shared = true, kept_by = ["crane/1"] }]
"""


def load(client, ended):
    while not ended.is_set():
        client.wait([client.start("crane/0", "tick", msg(key=key), within=300) for key in KEYS][-1])


def restart(cluster, n, meanwhile=lambda n: None):
    cluster.stop(n)
    meanwhile(n)
    cluster.start(n)
    cluster.ready(n)
    time.sleep(1.5)


def test():
    cluster, ended = Cluster(ENTRIES, RULES, nodes=6), threading.Event()
    copy = lambda n: shutil.copytree(f"{cluster.dir}/data/node-{n}", f"{cluster.dir}/backup/node-{n}")
    loads = [threading.Thread(target=load, args=(cluster.sender(), ended), daemon=True) for _ in range(8)]
    for thread in loads:
        thread.start()
    for n in range(6):
        restart(cluster, n, (lambda n: None) if CONTROL else copy)
        for _ in range(2 * (n == 2)):
            cluster.stop(0)
            restart(cluster, 1, lambda _: cluster.start(0))
    cluster.down()
    ended.set()
    for n in range(6 * CONTROL):
        copy(n)
    for thread in loads:
        thread.join()
    for client in cluster.others:
        client.kill()
    shutil.rmtree(f"{cluster.dir}/data")
    os.rename(f"{cluster.dir}/backup", f"{cluster.dir}/data")
    cluster.up()
    stuck, began = KEYS, time.monotonic()
    while stuck and time.monotonic() < began + 20:
        client = cluster.sender()
        results = {key: client.send("crane/1", "tick", msg(key=key), within=300) for key in stuck}
        stuck = [key for key, result in results.items() if result["outcome"] != "delivered"]
    print(len(stuck), "of", len(KEYS), "keys are stuck after 20 s", *[results[key] for key in stuck[:1]])
    print(cluster.run("status").stdout.splitlines()[0])
    return stuck


main(test)
