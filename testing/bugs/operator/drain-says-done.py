#!/usr/bin/env python3
"""`drain` says "may be stopped", with exit 0, of a node that then holds seats. --control leaves out each edit of the file."""

from lib import *

CRANES = '\n[[actors]]\ntype = "crane"\ncount = %d\nequipment = true\n\n[[endpoint]]\nname = "hoist"\neach = "crane"\n'


def holds_seats(site, node, case):
    time.sleep(3)
    shards = json.loads(site.cli("status", "--json").stdout)["shards"]
    held, led = sum(node in it["members"] for it in shards), sum(node == it["leader"] for it in shards)
    print(f"{case}: {node} holds {held} replicas and leads {led}")
    site.close()
    return held > 0


def marked_first():
    site = Site(nodes=4)
    site.up(0, 1, 2, 3)
    text = site.read("cluster.toml")
    if not CONTROL:
        site.mark_retired(0)  # In the operator's copy only.
    is_drained = site.show("drain", "node-0").returncode == 0
    site.write("cluster.toml", text)
    return holds_seats(site, "node-0", "marked retired before the drain") and is_drained


def zone_changed():
    site = Site()
    site.up(0, 1, 2)
    site.append_node(3)
    site.hup()
    site.up(3)
    site.must("move", "crane/0", "--to", "node-3")
    site.stop(0, 1, 2, 3)
    site.write("cluster.toml", "" if CONTROL else 'zone = "south"\n', "a")
    site.start(0, 1, 2, 3)
    if not site.is_ready(0, 1, 2, 3):
        return False
    is_drained = site.show("drain", "node-3").returncode == 0
    return holds_seats(site, "node-3", "an added node's zone is changed while it has a shard") and is_drained


def appended():
    site = Site(nodes=4)
    site.set_entries(CRANES % 1)
    site.up(0, 1, 2, 3)
    site.must("drain", "node-3")
    site.stop(0, 1, 2, 3)
    site.write("cluster.toml", "" if CONTROL else CRANES % 3, "a")
    site.up(0, 1, 2, 3)
    time.sleep(5)
    return holds_seats(site, "node-3", "actors are appended after the drain")


main(lambda: any([marked_first(), zone_changed(), appended()]))
