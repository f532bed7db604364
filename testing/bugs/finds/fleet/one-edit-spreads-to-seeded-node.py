#!/usr/bin/env python3
"""Node 1 restarts with an edit that the others lack, so it serves nothing. Node 2 has no files, and starts from seeds.

Node 2 then restarts. Nobody has edited it, so it must serve again beside node 0. With --control node 1 is only down.
"""

from changing import *


def test():
    cluster = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP)
    seeded = [
        "-c",
        "tidegate://127.0.1.1:7400,127.0.1.2:7400",
        "--keys",
        "keys/cluster.key",
        "--data",
        "data/n2",
    ]
    cluster.term(2)
    cluster.start(2, args=seeded)
    cluster.healthy()
    button = Button(cluster)
    cluster.write("edited.toml", cluster.read("cluster.toml") + '[[set]]\nname = "all"\nmembers = ["rig"]\n')
    cluster.term(1)
    if not CONTROL:
        cluster.start(1, args=["-c", "edited.toml"])
    sleep(4)
    for _ in range(3):
        cluster.term(2)
        cluster.start(2, args=seeded)
        end = now() + 10
        while not succeeded(reports := button.send("quay", "stop", how="broadcast", within=500)):
            if now() > end:
                say("10 s after the restart:", reports)
                print(cluster.run("status").stdout.splitlines()[0])
                return True
        sleep(1)


main(test)
