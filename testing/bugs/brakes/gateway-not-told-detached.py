#!/usr/bin/env python3
"""A gateway that no longer gets stops is not told `Detached`. The stock binary and quay.

(default)   its key is revoked. It is watched for 70 s, past the nodes' idle limit.
--replaced  another gateway takes its place during a fade of about 100 ms. It hears replicas again at once.
--control   it is replaced with no fade.
"""

from rig import *


def test():
    c = Cluster(stock())
    key, operator = c.key("gateway", "--endpoint", "hoist/0"), Button(c)
    gateway = Gateway(c, "hoist/0", key=key)
    sleep(1.3)
    if CONTROL or "--replaced" in sys.argv:
        if not CONTROL:
            c.cut_client(gateway)
        Gateway(c, "hoist/0")
        c.heal()
        patience = 1.5
    else:
        c.run("key", "revoke", "gateway", check=True)
        for node in c.nodes.values():
            node.send_signal(signal.SIGHUP)
        patience = 70
    began = now()
    sleep(0.5)
    say("a stop is", operator.send("crane/0", "stop")[0]["outcome"])
    while gateway.proc.poll() is None and now() - began < max(patience, 8):
        sleep(0.05)
    waited = now() - began
    say(f"after {waited:.1f} s the old gateway has had:", gateway.show(began - 0.1))
    return waited > patience


main(test)
