#!/usr/bin/env python3
"""Nodes go by host names, and the name server stops answering. The operator revokes two keys, each with its SIGHUP, and
then stops a node. --control: the name server answers."""

from rig import *


def test():
    site = Site()
    names = Names(site)
    site.write("by-address.toml", site.read("cluster.toml"))
    text = site.read("cluster.toml")
    for n in range(3):
        names.records[f"edge-{n}.quay.test"] = "127.0.0.1"
        text = text.replace(f"127.0.0.1:{7400 + 3 * n}", f"edge-{n}.quay.test:{7400 + 3 * n}")
    site.write("cluster.toml", text)
    for name in ("first", "second"):
        need(
            site.run("key", "issue", name, "--any-target", "--any-kind", "--priority", "safety").returncode
            == 0,
            "no key",
        )
    site.up()
    names.mode = "up" if CONTROL else "silent"
    for name in ("first", "second"):
        need(site.run("key", "revoke", name, "-c", "by-address.toml").returncode == 0, "cannot revoke")
        for node in site.nodes.values():
            node.send_signal(signal.SIGHUP)
        time.sleep(0.5)
    began, last = time.monotonic(), 0
    while (
        time.monotonic() - began < 40
        and site.run(
            "send", "crane/0", "resume", *STOP, "-c", "by-address.toml", "--key", "keys/second.key"
        ).returncode
        == 0
    ):
        last = time.monotonic() - began + 0.5
        time.sleep(0.2)
    print(f"the second revoked key could resume a crane until {last:.1f} s after its SIGHUP")
    began = time.monotonic()
    site.end(0)
    took = time.monotonic() - began
    print(f"SIGTERM then took {took:.1f} s")
    return last > 2 or took > 2


main(test)
