#!/usr/bin/env python3
"""Every packet takes 0.5 to 6.5 ms, and none is lost. A node is killed, and is back a second later with an empty disk.

It must have 7.5 MB of state, and its vote, within seconds. `--control` gives every packet 3.5 ms, the same mean.
`--in-order` keeps the jitter, but lets no packet pass another. With `--loaded` the node keeps its disk,
and is away for 3 s under 2 MB of messages a second. It needs `rustc` and /dev/net/tun.
"""

import base64
import fcntl
import struct
import sys

sys.path.insert(0, "testing/bugs/turns")
from collections import Counter

from rig import *

LOADED, OVER = "--loaded" in sys.argv, threading.Event()


class Wired(Cluster):
    def ip(self, n):
        return f"10.9.0.{n + 1}"


def load(button):
    while not OVER.is_set():
        button.post(
            f"rig/{button.lines % 5}",
            "plain",
            {"then": "| " + os.urandom(5000).hex()},
            "control",
            1000,
            release_ms=30,
        )
        sleep(0.005)


def test():
    sh("ip addr add 10.9.0.200/24 dev lo; for n in 1 2 3; do ip addr add 10.9.0.$n/32 dev lo; done")
    c = Wired(rigs(5) + MOTORS, start=False)
    wire = os.path.abspath(f"target/jitter-{os.getpid()}")
    sh(
        f"mkdir -p target; rustc -O --edition 2021 -o {wire} {os.path.dirname(os.path.abspath(__file__))}/jitter.rs"
    )
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH22x", b"wire", 0x1001))
    c.procs.append(subprocess.Popen([wire], stdin=device, cwd=c.dir))
    os.remove(wire)
    sh("""set -e; cd /proc/sys/net/ipv4/conf; echo 1 > wire/accept_local; echo 0 > wire/rp_filter; echo 0 > all/rp_filter
        ip link set wire txqueuelen 20000 up; ip route add default dev wire src 10.9.0.200 table 100
        ip rule add pref 20 lookup local; ip rule del pref 0; ip rule add pref 10 iif lo to 10.9.0.0/24 ipproto udp lookup 100""")
    c.start(0, 1, 2)
    wait_for("founding", lambda: c.run("found").returncode == 0)
    c.healthy()
    button = Button(c)
    for n in range(5):
        button.until_delivered(
            f"rig/{n}",
            "plain",
            {"then": "count " + base64.b64encode(os.urandom(1_500_000)).decode()},
            "control",
            9000,
        )
    c.write(
        "wire", "3500 0 0" if CONTROL else os.environ.get("WIRE", f"500 6000 {int('--in-order' in sys.argv)}")
    )
    c.kill(2)
    if LOADED:
        threading.Thread(target=load, args=[button], daemon=True).start()
    else:
        c.copy("nothing", "data/n2")
    sleep(3 if LOADED else 1)
    c.start(2)
    since = now()
    wait_for("node", lambda: "n2" in c.run("status").stdout)
    while not (is_whole := c.is_healthy()) and now() < since + 60:
        sleep(0.1)
    say(f"it has {'' if is_whole else 'NOT '}caught up after {(took := now() - since):.1f} s")
    OVER.set()
    say(Counter(it[-1].get("reason", it[-1].get("outcome")) for it in list(button.out.values())))
    return took > 10


main(test)
