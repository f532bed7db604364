#!/usr/bin/env python3
"""A stop button shares a subnet with two zones, and one zone loses power. The button's machine has Linux's default
`net.core.wmem_max`, 212992. That setting is global, so a preloaded library applies its cap to the button alone.
--control: the nodes die, but their machines still answer ARP. `tuned` is another control, with the 4 MiB that
the documents ask of nodes."""

import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

TUNED = "tuned" in sys.argv
NEAR = ("rig/0", "rig/1", "rig/2")
FAR, RATE, PRESSES = 12, 2, 40
CAP = r"""#define _GNU_SOURCE
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
    static const int wmem_max = 212992;
    if (level == SOL_SOCKET && name == SO_SNDBUF && *(const int *)value > wmem_max) value = &wmem_max;
    return syscall(SYS_setsockopt, fd, level, name, value, size);
}"""


def test():
    zones = ["near"] * 3 + ["far"] * FAR
    entries = "".join(rigs(zones.count(it), f'zone = "{it}"\nsets = ["quay"]') for it in ("near", "far"))
    c = Subnet(entries + MOTORS, TRIP, zones, start=False)
    c.write("cap.c", CAP)
    sh(f"cc -shared -fPIC -o {c.dir}/cap.so {c.dir}/cap.c")
    c.procs.append(far := subprocess.Popen("unshare -n sleep 600".split()))
    wait_for("namespace", lambda: os.readlink(f"/proc/{far.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    enter = {"near": "", "far": f"nsenter -t {far.pid} -n"}
    sh(f"ip link add quay type veth peer name quay netns {far.pid}")
    for n, zone in enumerate(zones):
        sh(
            f"{enter[zone]} sh -c 'ip address add {c.ip(n)}/24 dev quay && ip link set quay up && ip link set lo up'"
        )
        c.start(n, prefix=enter[zone].split())
    c.run("found")
    c.healthy()
    button = Button(c, prefix=[] if TUNED else ["env", f"LD_PRELOAD={c.dir}/cap.so"])

    def press(count):
        """Gives the number of stops that failed in the near zone."""
        lines = []
        for _ in range(count):
            lines.append(button.post("quay", "stop", within=100, how="broadcast"))
            sleep(1 / RATE)
        button.sync()
        near = [it["outcome"] for line in lines for it in button.out[line] if it.get("to") in NEAR]
        say({it: near.count(it) for it in near})
        return len(NEAR) * count - near.count("delivered")

    need(any(press(4) == 0 for _ in range(5)), "stops fail with no fault")
    c.kill(*range(3, len(zones)))
    if not CONTROL:
        sh(f"{enter['far']} ip address flush dev quay")
        wait_for(
            "end of the dead machines' addresses",
            lambda: "lladdr" not in sh("ip -4 neighbour show dev quay"),
            90,
        )
    return press(PRESSES) > 3


class Subnet(Cluster):
    def ip(self, n):
        return f"10.9.0.{n + 1}"


main(test)
