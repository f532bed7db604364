#!/usr/bin/env python3
"""A gateway that ran on through a restore is not handed a new stop, is not detached, and its actor hears of no miss.

It had a `halt` after the backup, so the restored shard uses that number again. Both followers stand still for 10 ms,
so the leader vouches for the command before it commits, and the gateway answers that with its old receipt.
--accept-loss: there is no backup. One node misses that `halt`, and the shard goes on from its log.
--control: the followers do not stand still.
"""

import os
import sys

sys.path.insert(0, os.path.abspath("testing/bugs/brakes"))
from rig import *

ACCEPT_LOSS = "--accept-loss" in sys.argv


def lose_two_disks(c):
    c.kill(0, 1)
    for n in (0, 1):
        shutil.rmtree(f"{c.dir}/data/n{n}")
    for n in c.nodes:
        c.start(n)
    sleep(3)
    c.run("go-on-without", "n0", "--accept-loss", "--timeout", "15", check=True)
    c.healthy()


def restart(c, between):
    for node in c.nodes.values():
        node.terminate()
    for node in c.nodes.values():
        node.wait()
    between()
    for n in c.nodes:
        c.start(n)
    c.healthy()


def test():
    c = Cluster(lab(), rigs(1, 'node = "n0"') + MOTORS, "# none")
    gateway, data, backup = Gateway(c, "motor/0"), c.dir + "/data", c.dir + "/backup"
    if ACCEPT_LOSS:
        sleep(0.5)
        c.kill(2)
    else:
        restart(c, lambda: shutil.copytree(data, backup))
    sleep(2)
    button = Button(c)
    button.must("rig/0", "halt")
    button.must("rig/0", "go")
    button.must("rig/0", "drive", {"then": "500"}, "control")
    wait_for("drive", lambda: "drive" in gateway.since(0))
    need("halt" in gateway.since(0), "the first halt was late")
    if ACCEPT_LOSS:
        lose_two_disks(c)
    else:
        restart(c, lambda: (shutil.rmtree(data), shutil.copytree(backup, data)))
    sleep(2)
    button = Button(c)
    leader = int(json.loads(c.run("status", "--json").stdout)["shards"][0]["leader"][1:])
    followers = [n for n in c.nodes if n != leader]
    began = now()
    if not CONTROL:
        c.pause(*followers)
    line = button.post("rig/0", "halt")
    sleep(0.01)
    c.unpause(*followers)
    sleep(5)
    notes = button.where("rig/0")["notes"]
    say("the halt:", button.out[line], "rig/0 was told", notes)
    say("the gateway:", gateway.show(began))
    need(button.out[line][-1]["outcome"] == "delivered", "the halt was not delivered")
    return not gateway.since(began)


main(test, needs_lab=True)
