#!/usr/bin/env python3
"""A `deadline` rule is added while an accepted stop waits. The shard spins until the stop's own deadline.

`yard`, a changing set that rig/1 is not in, has a `deadline` rule for `stop`. A stop to rig/1, with 40 s to go, waits behind a
safety turn of 5 s. The two rolling restarts add a rule that gives rig/1's stops 20 ms. Another sender then tries five
ordinary messages to rig/2, which shares the shard.
  --no-set    `yard` has no rule. This passes.
  --control   the restarts add no rule
"""

from rig import *


def rule(name, scope, within):
    return f'[[synchronizer]]\nname = "{name}"\nscope = ["{scope}"]\n[[synchronizer.deadline]]\nmessage = "stop"\nwithin = "{within}"\n'


def busy(c):
    return sum(
        sum(map(int, open(f"/proc/{it.pid}/stat").read().split()[13:15])) for it in c.nodes.values()
    ) / os.sysconf("SC_CLK_TCK")


def test():
    before = "# None.\n" if "--no-set" in sys.argv else rule("yard", "yard", "50ms")
    c = Cluster(rigs(3, 'node = "n0"') + MOTORS + changing("yard", '"rig/0"'), before)
    b, other = Button(c), Button(c)
    b.post("rig/1", "urgent", {"then": "spend 5000"}, within=40000)
    line, began = b.post("rig/1", "stop", within=40000), now()
    sleep(0.5)
    replace_rules(c, before + ("" if CONTROL else rule("quick", "rig/1", "20ms")))
    say("the rules are replaced; the stop's outcome so far:", b.out.get(line))
    need(now() < began + 15, "the restarts took too long")
    sleep(began + 25 - now())
    cpu, since = busy(c), now()
    plain = [other.send("rig/2", "plain", None, "control", 500)[0] for _ in range(5)]
    sleep(0.5)
    say(
        f"the nodes use {(busy(c) - cpu) / (now() - since):.2f} cores | ordinary to rig/2:",
        [it.get("reason", it["outcome"]) for it in plain],
    )
    said = wait_for("outcome of the stop", lambda: b.out.get(line), 40)[0]
    say("the stop:", said["outcome"], said.get("reason", ""), f"after {said['at'] - began:.2f} s")
    return not any(it["outcome"] == "delivered" for it in plain)


main(test)
