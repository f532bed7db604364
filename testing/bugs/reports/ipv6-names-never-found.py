#!/usr/bin/env python3
"""An IPv6 cluster with host names, whose nodes have `--listen ::` as in a container. They start while the name server
fails for three seconds. --control: the same in IPv4, with `--listen 0.0.0.0`."""

from rig import *


def test():
    site = Site()
    names = Names(site)
    text = site.read("cluster.toml")
    for n in range(3):
        ip = f"10.77.0.{n + 1}" if CONTROL else f"fd77::{n + 1}"
        sh("ip", "address", "add", ip, "dev", "lo")
        names.records[f"edge-{n}.quay.test"] = ip
        text = text.replace(f"127.0.0.1:{7400 + 3 * n}", f"edge-{n}.quay.test:{7400 + 3 * n}")
    site.write("cluster.toml", text)
    start = lambda n: site.start(n, "--listen", "0.0.0.0" if CONTROL else "::")

    def supervise():
        for n in range(3):
            if site.nodes[n].poll() is not None:
                time.sleep(0.3)
                start(n)
        return all(map(site.is_ready, range(3)))

    site.up(start)
    need(site.run("send", "crane/0", "stop", *STOP).returncode == 0, "no stop at first")
    for n in range(3):
        site.end(n, signal.SIGKILL)
    names.mode = "failing"
    for n in range(3):
        start(n)
    until(supervise, 3)
    names.mode = "up"
    took = until(supervise, 30)
    print("all ready after the name server is back:", took and f"{took:.1f} s")
    print(*site.log(0).splitlines()[-2:], sep="\n")
    return site.show("send", "crane/0", "stop", *STOP).returncode != 0 or not took


main(test)
