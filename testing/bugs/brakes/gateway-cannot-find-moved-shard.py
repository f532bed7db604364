#!/usr/bin/env python3
"""Once a shard's three first nodes are gone, a gateway or a stop button with a key of its own can never connect.

The stock binary and quay, on a zone of six nodes. crane/0's three nodes are replaced one by one with `replace`, stopped
and marked `retired`, as docs/operations.md says. The cluster is healthy. Then a gateway and a button start, with the keys
that docs/security.md advises. With --control the last of the three stays.
"""

from rig import *

ENTRIES = (
    '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'
)


def test():
    c = Cluster(stock(), ENTRIES, TRIP.replace("rig", "crane"), zones=["z"] * 6)
    gateway_key = c.key("gateway", "--endpoint", "hoist/0")
    button_key = c.key("button", "--priority", "safety", "--target", "crane/0", "--kind", "stop")
    for old in range(2 if CONTROL else 3):
        c.run("replace", f"n{old}", "--with", f"n{old + 3}", check=True)
        c.nodes[old].terminate(), c.nodes.pop(old).wait()
        text = (
            open(c.dir + "/cluster.toml")
            .read()
            .replace(f'name = "n{old}"\n', f'name = "n{old}"\nretired = true\n')
        )
        open(c.dir + "/cluster.toml", "w").write(text)
        for node in c.nodes.values():
            node.send_signal(signal.SIGHUP)
        sleep(1)
    say("the shard is on", c.members(), "and status exits", c.run("status").returncode)
    stop, failed = ["crane/0", "stop", "--priority", "safety", "--within", "500ms"], 0
    need(c.run("send", *stop).returncode == 0, "the operator's key cannot stop it either")
    for cluster in ["cluster.toml", "tidegate://" + ",".join(f"{c.ip(n)}:7400" for n in c.nodes)]:
        pressed = c.run("send", "--cluster", cluster, "--key", button_key, *stop)
        say(cluster, "button:", " ".join((pressed.stdout + pressed.stderr).split()))
        began, gateway = now(), Gateway(c, "hoist/0", "--cluster", cluster, key=gateway_key, wait=False)
        wait_for("word from the gateway", lambda: gateway.events, 20)
        say(cluster, "gateway:", gateway.show(began))
        failed += pressed.returncode != 0 or "attached" not in gateway.since(began)
    return failed


main(test)
