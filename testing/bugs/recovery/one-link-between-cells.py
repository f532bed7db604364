#!/usr/bin/env python3
"""Six nodes. Only the link between a carrier's leader and a crane's leader is down, from before their start, or with `later`
from after it. Each reaches the other's two followers. --control cuts the link to one of those instead."""

import sys

sys.dont_write_bytecode = True
from collections import Counter

from rig import *

ACTOR = '\n[[actors]]\ntype = "%s"\ncount = 1\nequipment = true\nnode = "node-%d"\n[[endpoint]]\nname = "%s"\neach = "%s"\n'


def has_bug():
    site = Site(
        nodes=6, entries=ACTOR % ("crane", 0, "hoist", "crane") + ACTOR % ("carrier", 3, "drive", "carrier")
    )
    site.write("rules.toml", 'history = ["locked"]\n' + site.read("rules.toml"))
    site.up(*range(6))
    site.spawn("watch", "--as", "drive/0", "--key", "keys/operator.key")
    time.sleep(1)
    site.must("send", "carrier/0", "bring", '{"container": "A", "crane": "crane/0"}', "--within", "1s")
    site.must("send", "carrier/0", "arrived", "--within", "1s")
    other = ip(1 if CONTROL else 0)
    firewall(f"ip saddr {ip(3)} ip daddr {other} drop", f"ip saddr {other} ip daddr {ip(3)} drop")
    if "later" not in sys.argv:
        site.stop(3)
        site.up(3)
    need(
        until(
            lambda: [site.inspect(it)["node"] for it in ("crane/0", "carrier/0")] == ["node-0", "node-3"], 15
        ),
        "other leaders",
    )
    counts, locked = (
        [],
        lambda: Counter(
            it["outcome"] for it in site.history("--actor", "crane/0") if it.get("kind") == "locked"
        ),
    )
    for _ in range(6):
        before = locked()
        for _ in range(10):
            site.must("send", "carrier/0", "arrived", "--within", "1s")
            time.sleep(0.4)
        counts.append(dict(locked() - before))
    print("of each 10 confirmations from carrier/0, 5 s apart, crane/0 has recorded:", counts)
    print("leaders:", [site.inspect(it)["node"] for it in ("crane/0", "carrier/0")])
    site.show("status")
    site.show("explain", lines=10)
    return counts[-1].get("delivered", 0) < 5


main(has_bug)
