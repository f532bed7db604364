#!/usr/bin/env python3
"""Once the node that leads a set's keeper is replaced, a new stop button with a key of its own never gets the set's roll. So each
of its zone stops goes to everyone who may join, and fails if a machine that is no member is out of reach.

`yard` has rig/1 (zone b). rig/0 (zone a) keeps it, and rig/2 (zone c) may join. n0 is replaced and retired. The button starts,
and zone c goes down.
  --all       all three of the keeper's nodes are replaced
  --control   a follower is replaced, and not the leader; with --all, the button has the operator's key
"""

from common import *


def test():
    entries = "".join(rigs(1, f'node = "n{n}"') for n in (0, 6, 9)) + MOTORS
    c = Cluster(
        entries + changing("yard", '"rig/1"', '"rig/1", "rig/2"', 'kept_by = ["rig/0"]'), TRIP, "aaaaaabbbccc"
    )
    need(c.members() == ["n0", "n1", "n2"], f"the keeper starts on {c.members()}")
    key = c.key("button", "--priority", "safety", "--target", "yard", "--kind", "stop")
    key = "keys/operator.key" if CONTROL and flag("all") else key
    for old in range(3) if flag("all") else [1 if CONTROL else 0]:
        replace(c, old, old + 3)
    sleep(NEWS_LASTS)
    say("the keeper is on", c.members(), "and status exits", c.run("status").returncode)
    button = Button(c, key=key)
    c.kill(9, 10, 11)
    stops = []
    for _ in range(10):
        sleep(2)
        reports = button.send("yard", "stop", None, "safety", 200, "broadcast")
        stops.append(", ".join(f"{it['to']} {it['outcome']}" for it in reports if "to" in it))
    say("10 stops, 2 s apart:", {it: stops.count(it) for it in stops})
    need("rig/1 delivered" in stops[-1], "the member was not stopped")
    once = c.run(
        "send", "yard", "stop", "{}", "--broadcast", "--priority", "safety", "--within", "200ms", "--key", key
    )
    say("one `send` exits with", once.returncode)
    return "rig/2" in stops[-1]


main(test)
