#!/usr/bin/env python3
"""A stop button shares a subnet with two zones, and one zone loses power. The button's machine has Linux's default
`net.core.wmem_max`, 212992. That setting is global, so a preloaded library applies its cap to the button alone.
--control: the nodes die, but their machines still answer ARP. `tuned` is another control, with the 4 MiB that
the documents ask of nodes."""

from rig import *

TUNED = "tuned" in sys.argv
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
    site = Site(nodes=3 + FAR)
    sh("cc", "-shared", "-fPIC", "-o", site.dir / "cap.so", site.write("cap.c", CAP))
    far = site.spawn("unshare", "-n", "sleep", 600)
    need(
        until(lambda: os.readlink(f"/proc/{far.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5),
        "no namespace",
    )
    there = ["nsenter", "-t", far.pid, "-n"]
    sh("ip", "link", "add", "quay", "type", "veth", "peer", "name", "quay", "netns", far.pid)
    text = site.read("cluster.toml").split("[[node]]")[0]
    for n in range(site.count):
        sh(*(there if n >= 3 else []), "ip", "address", "add", f"10.77.0.{n + 1}/24", "dev", "quay")
        text += f'[[node]]\nname = "node-{n}"\naddress = "10.77.0.{n + 1}:7400"\nzone = "{"far" if n >= 3 else "near"}"\n'
    for zone, count in (("near", 3), ("far", FAR)):
        text += f'[[actors]]\ntype = "crane"\ncount = {count}\nequipment = true\nzone = "{zone}"\nsets = ["quay"]\n'
    site.write("cluster.toml", text + '[[endpoint]]\nname = "hoist"\neach = "crane"\n')
    site.write("rules.toml", site.read("rules.toml").replace(', "carrier"', ""))
    for where, link in (([], "quay"), (there, "quay"), (there, "lo")):
        sh(*where, "ip", "link", "set", link, "up")
    site.up(lambda n: site.start(n, before=there if n >= 3 else []))
    cap = {} if TUNED else {"LD_PRELOAD": str(site.dir / "cap.so")}
    with open(site.dir / "outcomes", "w") as out:
        button = site.spawn(
            site.binary,
            "send",
            "--priority",
            "safety",
            "--within",
            "100ms",
            env={**os.environ, **cap},
            stdin=PIPE,
            stdout=out,
            text=True,
            bufsize=1,
        )
    time.sleep(1)

    def press(count):
        fullest = 0
        for _ in range(count):
            button.stdin.write('{"broadcast": "quay", "kind": "stop"}\n')
            time.sleep(1 / RATE)
            fullest = max(
                fullest,
                *(
                    int(line.split()[2])
                    for line in sh("ss", "-Huna").splitlines()
                    if " 0.0.0.0:" in line.rsplit(None, 1)[0]
                ),
            )
        time.sleep(0.5)
        near = [
            it
            for it in map(json.loads, site.read("outcomes").splitlines())
            if it.get("to") in ("crane/0", "crane/1", "crane/2")
        ]
        outcomes = [it["outcome"] for it in near[-3 * count :]]
        print(
            {it: outcomes.count(it) for it in set(outcomes)},
            f"for the near cranes; the button's fullest socket held {fullest} bytes",
        )
        return 3 * count - outcomes.count("delivered")

    need(any(press(4) == 0 for _ in range(5)), "stops fail with no fault")
    for n in range(3, site.count):
        site.end(n, signal.SIGKILL)
    if not CONTROL:
        sh(*there, "ip", "address", "flush", "dev", "quay")
        is_forgotten = lambda: "lladdr" not in sh("ip", "-4", "neighbour", "show", "dev", "quay")
        need(until(is_forgotten, 90), "the dead machines' addresses are still known")
    failed = press(PRESSES)
    return failed > 3


main(test)
