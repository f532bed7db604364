#!/usr/bin/env python3
"""`stops`, `history` and `subscribe --no-follow` leave out a zone that `apply` has added, and exit with 0.

Their cluster file is from before the `apply`, which the manual allows. Their link is down for their first 1.2 s.
With --control the link is up.
"""

import threading

import stock
from rig import CONTROL, Button, Cluster, need, say, sleep


def test():
    cluster = Cluster(stock.QUAY, stock.TRIP)
    cluster.write("old.toml", old := cluster.read("cluster.toml"))
    nodes = "".join(
        f'[[node]]\nname = "n{n}"\naddress = "{cluster.ip(n)}:7400"\nzone = "yard"\n' for n in (3, 4, 5)
    )
    cluster.write("cluster.toml", old + nodes + stock.CARRIERS.format(1, 'zone = "yard"'))
    cluster.start(3, 4, 5)
    need(cluster.run("apply").returncode == 0, "no apply")
    cluster.healthy()
    button, wrong = Button(cluster), 0
    for carrier in ("carrier/0", "carrier/3"):
        stock.bring(button, carrier)
        button.until_delivered(carrier, "stop", within=1000)
    button.proc.kill()
    for command in (["stops"], ["history"], ["subscribe", "jobs", "--no-follow"]):
        need("carrier/3" in cluster.run(*command).stdout, f"{command} lacks carrier/3 even with the new file")
        if not CONTROL:
            cluster.cut("ip saddr 127.0.0.1")  # The nodes have other addresses.
            threading.Timer(1.2, cluster.heal).start()
        done = cluster.run(*command, "-c", "old.toml")
        is_wrong = done.returncode == 0 and "carrier/3" not in done.stdout
        say(
            command[0],
            "exits with",
            done.returncode,
            "and SKIPS" if is_wrong else "and does not skip",
            "carrier/3.",
            done.stderr.strip(),
        )
        wrong += is_wrong
        sleep(0.3)
    return wrong


stock.main(test)
