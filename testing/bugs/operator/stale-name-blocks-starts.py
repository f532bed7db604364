#!/usr/bin/env python3
"""Nodes go by host names. node-3's machine is dead, and its name still leads to its last address. node-2 comes back at
that address. --control gives node-2 an unused one. It mounts its own /etc/hosts in a mount namespace of its own."""

from lib import *

if not os.environ.get("HAS_OWN_MOUNTS"):
    if subprocess.run(["unshare", "-rm", "true"]).returncode != 0:
        sys.exit(2)
    os.execvpe(
        "unshare", ["unshare", "-rm", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"}
    )


def test():
    site, ips = Site(nodes=4), {n: f"127.0.1.{n + 1}" for n in range(4)}

    def publish():
        site.write(
            "hosts", "127.0.0.1 localhost\n" + "".join(f"{ip} edge-{n}.quay.test\n" for n, ip in ips.items())
        )

    publish()
    site.write("nsswitch.conf", "hosts: files\n")
    for name in ("hosts", "nsswitch.conf"):
        need(
            subprocess.run(["mount", "--bind", site.path(name), f"/etc/{name}"]).returncode == 0,
            "cannot mount",
        )
    text = site.read("cluster.toml")
    for n in range(4):
        text = text.replace(f"127.0.0.1:{site.port + 3 * n}", f"edge-{n}.quay.test:{site.port}")
    site.write("cluster.toml", text)
    site.up(0, 1, 2, 3)
    site.must("drain", "node-3")
    site.kill(3)
    site.mark_retired(3)
    site.hup()
    site.stop(2)
    ips[2] = "127.0.1.9" if CONTROL else ips[3]
    publish()
    site.start(2)
    is_back = site.is_ready(2, within=15)
    print("node-2 is back:", is_back)
    stop = site.show("send", "crane/0", "stop", "--priority", "safety", "--within", "1s")
    return not is_back or stop.returncode != 0


main(test)
