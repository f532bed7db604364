#!/usr/bin/env python3
"""Each machine is a network namespace on a switch. While node-2 is down for a few seconds, node-1's machine hangs and loses its
link. As docs/operations.md says, node-1 is started on a new machine with the same address and an empty directory. node-2 returns,
and `status` is healthy. Later the rack of node-2 and the old machine is cut off, a stop is delivered outside it, and the old
machine wakes. With `running` its process was never paused. With `quick`, node-2 is never down, and the new machine starts at once.
With `voted-out` it is never down either, and the new machine starts after 3 s: that passes.
--control restarts the old machine's process when it wakes, with the same old disk."""

import sys

sys.dont_write_bytecode = True
from common import *


def run(*words):
    sp.run([*map(str, words)], check=True)


class Racks(Site):
    """The switches `a` and `b`, and machines that are plugged into one or none."""

    def __init__(self):
        self.machines, self.client = {}, None
        super().__init__()
        for switch in "ab":
            run("ip", "link", "add", "name", f"switch-{switch}", "up", "type", "bridge")

    def node_entry(self, n):
        return f'\n[[node]]\nname = "node-{n}"\naddress = "10.77.0.{n + 1}:{PORT}"\n'

    def inside(self, machine):
        return ["nsenter", f"--net=/proc/{self.machines[machine].pid}/ns/net"]

    def add_machine(self, machine, host):
        self.machines[machine] = holder = sp.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec sleep 600"], stdout=sp.PIPE
        )
        self.others.append(holder)
        holder.stdout.readline()
        run(
            "ip",
            "link",
            "add",
            "name",
            f"to-{machine}",
            "up",
            "type",
            "veth",
            "peer",
            "name",
            "eth0",
            "netns",
            holder.pid,
        )
        run(
            *self.inside(machine),
            "sh",
            "-c",
            f"ip link set lo up && ip addr add 10.77.0.{host}/24 dev eth0 && ip link set eth0 up",
        )

    def plug(self, switch, *machines):
        for machine in machines:
            run(
                "ip",
                "link",
                "set",
                f"to-{machine}",
                *(["master", f"switch-{switch}"] if switch else ["nomaster"]),
            )
        for machine in self.machines if switch else ():  # As after a gratuitous ARP.
            run(*self.inside(machine), "ip", "neigh", "flush", "all")

    def start(self, *machines, **more):
        for machine in machines:
            super().start(machine, before=f'exec {" ".join(self.inside(machine))} "$@";', **more)

    def cli(self, *args, **more):
        if not self.client:
            return super().cli(*args, **more)
        return super().cli(*self.inside(self.client)[1:], self.bin, *args, **{**more, "binary": "nsenter"})


def has_bug():
    site = Racks()
    for machine, host in {0: 1, 1: 2, 2: 3, "new": 2, "desk-a": 101, "desk-b": 102}.items():
        site.add_machine(machine, host)
    site.plug("a", 0, 1, 2, "desk-a", "desk-b")
    site.client = "desk-a"
    site.up(0, 1, 2)
    need(site.healthy(), "not healthy")

    is_pair = not MODES & {"quick", "voted-out"}
    if is_pair:
        site.stop(2)
        time.sleep(3)
    if "running" not in MODES:
        site.procs[1].send_signal(signal.SIGSTOP)
    site.plug(None, 1)
    time.sleep(0 if "quick" in MODES else 3)
    site.plug("a", "new")
    site.up("new", name="node-1", args=["--data", "data/new"])
    if is_pair:
        site.up(2)
    need(site.healthy(), "not healthy after the replacement")
    time.sleep(2)
    print("node-1 is on its new machine, and `status` exits with 0")

    site.plug("b", 2, "desk-b")
    need(site.safety("crane/0") == "delivered", "no stop")
    before = site.latch("crane/0")
    if CONTROL:
        site.kill(1)
        site.start(1)
    site.plug("b", 1)
    site.procs[1].send_signal(signal.SIGCONT)
    site.client = "desk-b"
    outcome = until(lambda: lift(site) == "delivered", 8)
    print("the stop was delivered. In the rack that is cut off, a lift with no resume is delivered:", outcome)
    site.client = "desk-a"
    print("at the same time, outside it:", lift(site), site.latch("crane/0"))

    site.kill(1)
    site.plug(None, 1)
    site.plug("a", 2, "desk-b")
    print("the old machine is off, and the cut is mended. All serve:", serves(site, 8))
    print("latch after the stop:", before, " latch now:", site.latch("crane/0"))
    return outcome or site.latch("crane/0") != before


main(has_bug)
