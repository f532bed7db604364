#!/usr/bin/env python3
"""annals-2. An accepted opening is lost with two disks. Its sender then closes the interlock, which must stay closed.

--control: no disk is lost, so the opening runs before the closing.
"""

from rig import *

GATE = """[[synchronizer]]
name = "gate"
scope = ["rig"]
interlock = [{ message = "drive", after = "enter", until = "exit" }]
"""
RELEASE_S = 20


def test():
    c = Cluster(rigs(1) + MOTORS, GATE)
    sender = Button(c)
    c.cut_nodes([0, 1], [2])
    c.cut("ip daddr " + c.ip(2))
    began = now()
    sender.post("rig/0", "exit", None, "bulk", 60_000, release_ms=RELEASE_S * 1000)
    sleep(0.5)
    c.kill(0, 1)
    if not CONTROL:
        sh(f"cd {c.dir} && rm -r data/n0 data/n1")
    c.start(0, 1)
    c.heal()
    sleep(3)
    if not CONTROL:
        order = c.run("go-on-without", "n0", "--accept-loss")
        need(order.returncode == 0, order.stderr)
    c.healthy()
    for name in ("restart", "machines"):
        c.run("release", name)
    need(now() < began + RELEASE_S - 3, "the shard came back too late")
    sender.post("rig/0", "enter", None, "control", 30_000)
    sleep(1)
    sender.post("rig/0", "beat", None, "bulk", 30_000)
    sleep(began + RELEASE_S + 2 - now())
    sender.sync()
    say({line: [it.get("outcome") for it in said] for line, said in sender.out.items() if "to" in said[0]})
    gateway = Gateway(c, "motor/0")
    sleep(1.5)
    say("drive:", Button(c).send("rig/0", "drive", {"then": "drive 1000"}, "control", 1000)[-1])
    sleep(0.5)
    return "drive" in gateway.since(T0)


main(test)
