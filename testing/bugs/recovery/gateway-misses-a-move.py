#!/usr/bin/env python3
"""A running gateway is out of reach while the three nodes of its shard are replaced by appended ones, and retired.
--control leaves the gateway in reach. It also passes with `kept`, where the old nodes are left running, and with `larger`,
where the zone has three more nodes that the gateway knows."""

import sys

sys.dont_write_bytecode = True
from rig import *


def has_bug():
    first = 6 if "larger" in sys.argv else 3
    site = Site(nodes=first).up(*range(first))
    site.must("key", "issue", "gateway", "--endpoint", "hoist/0")
    shard = site.inspect("crane/0")["shard"]
    holders = [n for n in range(first) if (site.data(n) / f"equipment/shard-{shard}.checkpoint").exists()]
    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/gateway.key", marked=True)
    need(until(lambda: len(gateway.lines) >= 2, 5) and len(holders) == 3, gateway.lines)
    time.sleep(1.5)
    CONTROL or cut_marked("127.0.1.0/24")
    for old, new in zip(holders, range(first, first + 3)):
        site.write("cluster.toml", site.node_entry(new), "a")
        site.hup()
        site.up(new)
        site.must("replace", f"node-{old}", "--with", f"node-{new}")
        time.sleep(1.5)
        if "kept" not in sys.argv:
            site.stop(old)
            site.edit(f'name = "node-{old}"\n', f'name = "node-{old}"\nretired = true\n')
            site.hup()
    firewall()
    del gateway.lines[:]
    lift = [
        {"to": "crane/0", "kind": kind, "message": {"container": "X"}, "within_ms": 500}
        for kind in ("locked", "lift")
    ]
    began = time.time()
    is_back = until(lambda: site.send(*lift) and time.sleep(0.5) or "lift" in map(word, gateway.lines), 30)
    print(
        f"{time.time() - began:.0f} s after the cut has ended, it has",
        "had a lift" if is_back else "had nothing",
    )
    site.show("status")
    site.show("send", "crane/0", "stop", "--priority", "safety", "--within", "500ms", "--braked")
    time.sleep(1)
    print(
        "the gateway",
        "runs" if gateway.poll() is None else "has ended",
        "and has said",
        [word(it) for it in gateway.lines],
    )
    return gateway.poll() is None and not {"trip", "stop", "go_safe"} & set(map(word, gateway.lines))


main(has_bug)
