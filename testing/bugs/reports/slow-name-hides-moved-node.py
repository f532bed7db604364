#!/usr/bin/env python3
"""Six nodes with host names. The name server of the second zone is cut off with that zone's nodes, so look-ups of their
names time out. A node of the first zone then comes back at a new address. --control: those names fail at once."""

from rig import *


def test():
    site = Site(nodes=6)
    names = Names(site)
    head = site.read("cluster.toml").split("[[node]]")[0]
    nodes = "".join(
        f'[[node]]\nname = "node-{n}"\naddress = "edge-{n}.quay.test:7400"\nzone = "{"far" if n < 3 else "near"}"\n'
        for n in range(6)
    )
    rest = "[[actors]]" + site.read("cluster.toml").split("[[actors]]", 1)[1]
    site.write(
        "cluster.toml", head + nodes + rest.replace("equipment = true", 'equipment = true\nzone = "near"')
    )
    for n in range(6):
        names.records[f"edge-{n}.quay.test"] = f"127.0.1.{n + 1}"
    site.up()
    button = site.spawn(site.binary, "send", *STOP, stdin=PIPE, stdout=PIPE, text=True, bufsize=1)

    def stop():
        button.stdin.write('{"to": "crane/0", "kind": "stop"}\n')
        return json.loads(button.stdout.readline()).get("outcome") == "delivered"

    need(stop(), "no stop at first")
    for n in range(3):
        site.end(n, signal.SIGKILL)
        del names.records[f"edge-{n}.quay.test"]
        if not CONTROL:
            names.slow.add(f"edge-{n}.quay.test")
    time.sleep(5)
    # The restarted nodes need not wait for the far names.
    site.write("hosts-near", "".join(f"127.0.1.{n + 1} edge-{n}.quay.test\n" for n in range(3)))
    for n in (3, 4, 5):
        site.end(n)
        names.records[f"edge-{n}.quay.test"] = f"127.0.2.{n + 1}"
        site.start(
            n, before=["unshare", "-m", "sh", "-c", 'mount --bind hosts-near /etc/hosts && exec "$@"', "sh"]
        )
        need(until(lambda: site.is_ready(n), 60), f"node-{n} did not return")
    took = until(stop, 90)
    print("a running button's stops are delivered again after", took and f"{took:.1f} s")
    return not took or took > 8


main(test)
