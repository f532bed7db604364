#!/usr/bin/env python3
"""Backup and restore as in docs/formats.md. Between the two a node was added and given a shard, so it has no copy to put
back. It comes up a moment after the others. A stop that is delivered *after* the restore is then lost.
--control empties the added node's directory at the restore."""

from lib import *


def crane(site):
    ran = site.cli("inspect", "crane/0", "--json")
    need(ran.returncode == 0, "inspect: " + ran.stderr)
    return json.loads(ran.stdout)


def test():
    site = Site()
    site.up(0, 1, 2)
    site.stop(0, 1, 2)
    shutil.copytree(site.path("data"), site.path("backup"))
    site.up(0, 1, 2)

    for n in range(15):
        site.must("send", "crane/0", "locked", json.dumps({"container": f"C{n}"}), "--within", "2s")
    site.append_node(3)
    site.hup()
    site.up(3)
    site.must("move", "crane/0", "--to", "node-3")

    site.stop(0, 1, 2, 3)
    for n in range(3):
        shutil.rmtree(site.path(f"data/node-{n}"))
        shutil.copytree(site.path(f"backup/node-{n}"), site.path(f"data/node-{n}"))
    if CONTROL:
        shutil.rmtree(site.path("data/node-3"))
    site.up(0, 1, 2)
    need(
        site.show("send", "crane/0", "stop", "--priority", "safety", "--within", "1s").returncode == 0,
        "no stop",
    )
    before = crane(site)["latch"]
    site.start(3)
    time.sleep(0.5)
    traffic = site.spawn("send")
    move = site.spawn("move", "crane/0", "--to", "node-3", "--timeout", "15")  # The restore has undone it.
    while move.poll() is None:
        traffic.say({"to": "crane/0", "kind": "locked", "message": {"container": "B"}, "within_ms": 1000})
        time.sleep(0.02)
    print("move:", move.returncode, [line["text"] for _, line in move.lines])
    if "panicked at" in site.read("log-3"):
        print("node-3 has crashed:", site.read("log-3").split("panicked at")[-1][:200])
        return True
    site.show("inspect", "crane/0")
    after = crane(site)["latch"]
    print("latch after the stop:", before, " latch now:", after)
    gateway = site.spawn("watch", "--as", "hoist/0", "--key", "keys/operator.key")
    time.sleep(1)
    lift = [
        {
            "to": "crane/0",
            "kind": kind,
            "message": {"container": "X"},
            "within_ms": 500,
            "priority": "control",
        }
        for kind in ("locked", "lift")
    ]
    print("a lift, with no resume:", site.send(*lift)[1])
    time.sleep(0.3)
    print("its gateway:", [line for _, line in gateway.lines])
    return before != after


main(test)
