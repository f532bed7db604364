#!/usr/bin/env python3
"""A lost node that is taken back with an empty directory, and does not reach the others at once, gives them the fence of a
lost addition. No broadcast of any client is confirmed after that, and a rolling restart does not help.

  --control    it reaches them at once.
"""

from common import *


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, TRIP)
    sleep(2)
    old = c.read("cluster.toml")
    c.term(0)
    apply(c, rigs(1, 'sets = ["quay"]') + MOTORS)
    sleep(3)
    c.kill(1, 2)
    sh(f"cd {c.dir}; rm -r data/n1 data/n2")
    c.write("cluster.toml", old)
    c.start(0)
    sleep(2)
    need(accept_loss(c, (1, 2), (3, 4)).returncode == 0, "loss")
    c.start(3, 4)
    sleep(3)
    wait_for("go-on-without", lambda: c.run("go-on-without", "n1", "n2", "--accept-loss").returncode == 0, 30)
    c.release()
    c.healthy()
    _gateway = Gateway(c, "motor/0")
    take_back(c, 1)
    stop = lambda: (
        show(c, "send", "quay", "stop", "--broadcast", "--priority", "safety", "--within", "1s").returncode
    )
    need(stop() == 0, "a stop before")
    CONTROL or c.cut("udp dport > 10000 ip saddr 127.0.1.0/24", "ip daddr 127.0.1.2", "ip saddr 127.0.1.2")
    c.start(1)
    sleep(1)
    c.heal()
    sleep(6)
    show(c, "status", lines=4)
    stop()
    for n in 1, 0, 3, 4:
        c.term(n)
        c.start(n)
        sleep(3)
    sleep(10)
    show(c, "status", lines=4)
    show(c, "send", "rig/0", "stop", "--braked", "--priority", "safety", "--within", "1s")
    return stop()


main(test)
