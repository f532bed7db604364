#!/usr/bin/env python3
"""A stop waits behind its sender's join of a set whose `deadline` rule it has passed by then. The shard spins until the stop's own deadline.

`yard` gives `stop` 20 ms. A sender sends rig/1 a turn that joins `yard`, a turn of 30 ms, and a stop with 10 s to go.
It then presses again, with 20 ms. Another sender tries five ordinary messages to rig/2, which shares the shard.
  --control   the turn does not join
"""

from rig import *

RULES = '[[synchronizer]]\nname = "yard"\nscope = ["yard"]\n[[synchronizer.deadline]]\nmessage = "stop"\nwithin = "20ms"\n'


def busy(c):
    return sum(
        sum(map(int, open(f"/proc/{it.pid}/stat").read().split()[13:15])) for it in c.nodes.values()
    ) / os.sysconf("SC_CLK_TCK")


def test():
    c = Cluster(rigs(3, 'node = "n0"') + MOTORS + changing("yard", '"rig/0"'), RULES)
    b, other = Button(c), Button(c)
    b.post("rig/1", "plain", {"then": "spend 3" if CONTROL else "spend 3; join yard"}, "control", 1000)
    b.post("rig/1", "plain", {"then": "spend 30"}, "control", 1000)
    line, began = b.post("rig/1", "stop", within=10000), now()
    sleep(0.5)
    cpu, since = busy(c), now()
    again = [(b.post("rig/1", "stop", within=20), sleep(0.1))[0] for _ in range(5)]
    plain = [other.send("rig/2", "plain", None, "control", 500)[0] for _ in range(5)]
    sleep(0.5)
    say(f"the nodes use {(busy(c) - cpu) / (now() - since):.2f} cores")
    b.sync()
    for name, reports in ("its later stops:", [b.out[it][0] for it in again]), ("ordinary to rig/2:", plain):
        say(name, [it.get("reason", it["outcome"]) for it in reports])
    say(
        "the join:",
        b.out[line - 2][0]["outcome"],
        "| the stop:",
        b.out[line][0]["outcome"],
        b.out[line][0].get("reason", ""),
        f"after {b.out[line][0]['at'] - began:.2f} s",
    )
    return not any(it["outcome"] == "delivered" for it in plain)


main(test)
