#!/usr/bin/env python3
"""A gate of two nodes borrows node-2 from the quay, which has node-2 to node-4. A stop is delivered to a crane on the quay, and a
backup is made. The quay's nodes are then replaced and retired, and the backup is restored. Both shards wait. The operator has the
gate's shard go on without node-2, as `status` offers. The quay's shard then starts too, empty, and the crane lifts.

With `joined`, the gate has three nodes, the two zones are joined after the backup, and no command is needed.
--control takes `retired` off for the restore."""

import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
sys.path.insert(0, "testing/bugs/operator")
from lib import *

JOINED = "joined" in sys.argv
GATE = [0, 1, 2] if JOINED else [0, 1]
QUAY = [len(GATE) + n for n in range(3)]


def test():
    site = Site(nodes=len(GATE + QUAY))
    crane = '[[actors]]\ntype = "crane"\ncount = 1\nequipment = true\nzone = "%s"\n\n'
    site.set_entries(crane % "gate" + crane % "quay" + '[[endpoint]]\nname = "hoist"\neach = "crane"\n')
    site.write("rules.toml", "# No rules.\n")

    def edit(old, new):
        site.write("cluster.toml", site.read("cluster.toml").replace(old, new))

    def is_stopped():
        return json.loads(site.must("inspect", "crane/1", "--json").stdout)["latch"]["value"]["on"]

    for n in GATE + QUAY:
        edit(f'name = "node-{n}"\n', f'name = "node-{n}"\nzone = "{"gate" if n in GATE else "quay"}"\n')
    site.show("check", "--shards")
    site.up(*GATE, *QUAY)
    site.must("send", "crane/1", "stop", "--priority", "safety", "--within", "1s")
    time.sleep(2)
    need(is_stopped(), "not stopped")
    site.stop(*site.procs)
    shutil.copytree(site.path("data"), site.path("backup"))

    if JOINED:
        edit('"gate"', '"quay"')
        edit(
            'equipment = true\nzone = "quay"\n\n[[actors]]', 'equipment = true\nnode = "node-0"\n\n[[actors]]'
        )
        edit('equipment = true\nzone = "quay"', 'equipment = true\nnode = "node-3"')
    site.up(*GATE, *QUAY)
    for old in QUAY:
        site.append_node(old + 3, 'zone = "quay"\n')
        site.hup()
        site.up(old + 3)
        site.must("replace", f"node-{old}", "--with", f"node-{old + 3}")
        site.stop(old)
        site.mark_retired(old)
        site.hup()

    if not JOINED:  # A spare for the gate.
        site.append_node(8, 'zone = "gate"\n')
        site.hup()
        site.up(8)

    nodes = list(site.procs)
    site.stop(*nodes)
    shutil.rmtree(site.path("data"))
    shutil.copytree(site.path("backup"), site.path("data"))
    if CONTROL:
        edit("retired = true\n", "")
        nodes += QUAY
    site.start(*nodes)
    time.sleep(3)
    site.show("status")
    if not JOINED and not CONTROL:
        site.show("go-on-without", "node-2", "--accept-loss", "--timeout", "10")
    if not site.is_ready(*nodes, within=5):
        site.show("status")
        return False
    print("crane/1 is still stopped:", is_stopped())
    both = [
        {"to": "crane/1", "kind": it, "message": {"container": "X"}, "within_ms": 500}
        for it in ("locked", "lift")
    ]
    print("lift:", site.send(*both)[-1])
    if is_stopped():
        return False

    # The way that `status` named first no longer helps.
    time.sleep(2)
    edit("retired = true\n", "")
    site.hup()
    site.start(*QUAY)
    site.is_ready(*QUAY, within=10)
    print("with `retired` off and the copies back, it is stopped:", is_stopped())
    return True


main(test)
