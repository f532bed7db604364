#!/usr/bin/env python3
"""After a power cut the nodes boot before the name server. Each machine then finds its own name at a loopback address,
as with nss-myhostname or a 127.0.1.1 line that comes after DNS. Nodes that exit are restarted, as by the unit.
--control: the machines have no such fallback, so their own names are simply not found."""

from rig import *


def test():
    site = Site()
    names = Names(site, order="dns files")
    site.address("edge-{}.quay.test:7400")
    for n in range(3):
        sh("ip", "address", "add", f"10.77.0.{n + 1}/32", "dev", "lo")
        names.records[f"edge-{n}.quay.test"] = f"10.77.0.{n + 1}"
        site.write(
            f"hosts-{n}",
            "127.0.0.1 localhost\n" + ("" if CONTROL else f"127.0.1.{n + 1} edge-{n}.quay.test\n"),
        )

    def start(n):
        site.start(
            n, before=["unshare", "-m", "sh", "-c", f'mount --bind hosts-{n} /etc/hosts && exec "$@"', "sh"]
        )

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
    print(sh("ss", "-Hlun", "sport = 7400"), end="")
    print(*site.log(0).splitlines()[-4:], sep="\n")
    return site.show("send", "crane/0", "stop", *STOP).returncode != 0 or not took


main(test)
