#!/usr/bin/env python3
"""n1 is started on a second host with the same address, and its first process lives on.

n0 then reaches only the first process, and n2 only the second. An `apply` runs beside each, and at most one may be
agreed. With --control there is no second process.
"""

import ctypes
import selectors
import socket

from rig import *

N1, PORTS = "127.0.1.2", (7400, 7401, 7402)
Address = tuple[str, int]


def socket_in(host: subprocess.Popen | None, address: Address) -> socket.socket:
    """A socket in the network of that process, or else in this one."""
    made = []

    def make() -> None:
        if host:
            with open(f"/proc/{host.pid}/ns/net") as net:
                need(ctypes.CDLL(None).setns(net.fileno(), 0) == 0, "no setns")
        made.append(socket.socket(type=socket.SOCK_DGRAM))
        made[0].bind(address)

    thread = threading.Thread(target=make)
    thread.start()
    thread.join()
    return made[0]


class Switch:
    """Passes datagrams for n1's address to the host that `reached` names, and drops those of the other."""

    def __init__(self, cluster: Cluster) -> None:
        self.hosts, self.sockets, self.poll = {}, {}, selectors.DefaultSelector()
        self.reached = "first"
        for name in "first", "second":
            script = "ip link set lo up; echo; exec sleep 300"
            self.hosts[name] = subprocess.Popen(["unshare", "-n", "sh", "-c", script], stdout=subprocess.PIPE)
            self.hosts[name].stdout.readline()
            cluster.procs.append(self.hosts[name])
            for address in [(cluster.ip(n), port) for n in (0, 2) for port in PORTS]:
                self.socket(name, address)
        for port in PORTS:
            self.socket(None, (N1, port))
        threading.Thread(target=self.run, daemon=True).start()

    def enter(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/proc/{self.hosts[name].pid}/ns/net"]

    def socket(self, host: str | None, address: Address) -> socket.socket:
        if (host, address) not in self.sockets:
            self.sockets[host, address] = made = socket_in(self.hosts.get(host), address)
            self.poll.register(made, selectors.EVENT_READ, (host, address))
        return self.sockets[host, address]

    def run(self) -> None:
        while True:
            for key, _ in self.poll.select():
                (data, source), (host, target) = key.fileobj.recvfrom(65536), key.data
                if host in (None, self.reached):
                    self.socket(None if host else self.reached, source).sendto(data, target)


def is_agreed(cluster: Cluster, setting: str) -> bool:
    cluster.write("new.toml", f"{cluster.read('cluster.toml')}\n[settings]\n{setting}\n")
    done = cluster.run("apply", "new.toml", "--timeout", "8")
    said = " ".join((done.stdout + done.stderr).split())
    say(said)
    return "Version 2 of the layout is in force" in said or "ersion 2 is agreed" in said


def test() -> bool:
    cluster = Cluster(rigs(1), start=False)
    switch = Switch(cluster)
    cluster.start(0, 2)
    cluster.start(1, prefix=switch.enter("first"))
    cluster.healthy()
    sleep(2)
    if not CONTROL:
        switch.reached = "second"
        args = ["node", "n1", "--data", "second-data", "--layouts", "second-layouts", "--log", "error"]
        cluster.spawn(args, switch.enter("second"), stdout=subprocess.DEVNULL)
        sleep(8)

    cluster.cut(f"ip saddr {cluster.ip(2)}", f"ip daddr {cluster.ip(2)}")
    switch.reached = "first"
    sleep(2)
    beside_n0 = is_agreed(cluster, 'replace_after = "5s"')
    cluster.pause(0)
    switch.reached = "second"
    cluster.heal()
    sleep(2)
    beside_n2 = not CONTROL and is_agreed(cluster, 'takeover_delay = "9ms"')
    need(beside_n0 or beside_n2, "neither side can change the layout")
    return beside_n0 and beside_n2


main(test)
