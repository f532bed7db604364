"""What happens to nodes and gateways. Each fault undoes itself before it returns."""

import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random
from threading import Thread, get_ident

from rig import nft, now, sleep, udp_ports
from world import NODES, OWNERS, World

SINGLE = ["kill", "term", "pause", "cut", "wipe", "old_disk", "split"]
RESTARTS = ["blackout", "two", "rollback", "two_back", "copies", "restore"]
CAUGHT_UP_S = 2.5


@contextmanager
def dropping(table: str, *matches: str) -> Iterator[None]:
    """Each cut has a table of its own, so that cuts can overlap."""
    rules = "".join(f"{it} drop\n" for it in matches)
    nft(f"table ip {table} {{ chain c {{ type filter hook input priority 0\n{rules}}}\n}}\n")
    try:
        yield
    finally:
        nft(f"delete table ip {table}\n")


def upset_gateway(world: World, rng: Random, endpoints: list[str]) -> float:
    """Makes one of these gateways busy, pauses it, cuts it off or replaces it."""
    for endpoint in (it for it in endpoints if world.gateways[it].proc.poll() is not None):
        world.attach(endpoint)
    gateway = world.gateways[endpoint := rng.choice(endpoints)]
    what, since = rng.choice(["busy", "busy", "pause", "cut", "cut", "deaf", "end", "end"]), now()
    span = rng.choice([0.15, 0.7, 1.5, 2.5])
    if what == "busy":
        gateway.tell(f"busy {rng.choice([0, 0, 30, 300])}")
        return 0.2
    if what == "end":
        gateway.end(rng.choice(["leave", "leave", "kill", "exit", "disconnect"]))
        world.attach(endpoint)
    elif what == "pause":
        gateway.proc.send_signal(signal.SIGSTOP)
        sleep(span)
        gateway.proc.send_signal(signal.SIGCONT)
    elif len(gateway.record["signals"]) > 0:
        try:
            ports = "{" + ",".join(map(str, udp_ports(gateway.proc.pid))) + "}"
        except FileNotFoundError:
            return 0  # It has just been detached.
        sides = ["dport"] if what == "deaf" else ["dport", "sport"]
        with dropping(endpoint.replace("/", ""), *(f"udp {it} {ports}" for it in sides if ports != "{}")):
            sleep(span)
    gateway.record["upsets"].append([since, now()])
    return rng.uniform(0, 0.6)


class Faults:
    def __init__(self, world: World) -> None:
        self.world, self.cluster, self.rng = world, world.cluster, world.rng

    def strike(self, name: str, zone: str) -> None:
        fault = dict(name=name, zone=zone, since=now(), until=None)
        self.world.record["faults"].append(fault)
        getattr(self, name)(zone)
        self.world.ready()
        fault["until"] = now()

    def span(self) -> float:
        return self.rng.choice([0.05, 0.3, 1.5])

    def kill(self, zone: str) -> None:
        self.cluster.kill(n := self.rng.choice(NODES[zone]))
        sleep(self.span())
        self.cluster.start(n)

    def term(self, zone: str) -> None:
        """A rolling restart, which needs no order."""
        for n in self.rng.sample(NODES[zone], self.rng.choice([1, 3])):
            self.cluster.term(n)
            self.cluster.start(n)
            self.world.ready()

    def pause(self, zone: str) -> None:
        self.cluster.pause(*(nodes := self.rng.sample(NODES[zone], self.rng.choice([1, 1, 2]))))
        sleep(self.span())
        self.cluster.unpause(*nodes)

    def cut(self, zone: str) -> None:
        address = self.cluster.ip(self.rng.choice(NODES[zone]))
        with dropping(
            "node", *(f"ip {it} {address}" for it in self.rng.choice([["saddr"], ["saddr", "daddr"]]))
        ):
            sleep(self.span())

    def split(self, _: str) -> None:
        a, b = ("{" + ",".join(map(self.cluster.ip, nodes)) + "}" for nodes in NODES.values())
        with dropping("node", f"ip saddr {a} ip daddr {b}", f"ip saddr {b} ip daddr {a}"):
            sleep(self.span() * 2)

    def wipe(self, zone: str) -> None:
        self.cluster.kill(n := self.rng.choice(NODES[zone]))
        self.cluster.copy("nothing", f"data/n{n}")
        self.cluster.start(n)
        sleep(CAUGHT_UP_S)

    def old_disk(self, zone: str) -> None:
        self.snapshot([n := self.rng.choice(NODES[zone])])
        sleep(self.rng.uniform(0.3, 2))
        self.cluster.kill(n)
        self.put_back([n], self.rng.random() < 0.5)
        self.cluster.start(n)
        sleep(CAUGHT_UP_S)

    def tokens(self, n: int) -> list[Path]:
        return [*Path(self.cluster.dir, "keys/layouts").rglob(f"n{n}.token*")]

    def snapshot(self, nodes: list[int]) -> float:
        """Of whole machines at one moment, as a hypervisor takes it. Gives a time just before that."""
        since = now()
        self.cluster.pause(*nodes)
        sleep(0.05)
        for n in nodes:
            self.cluster.copy(f"data/n{n}", f"copies/n{n}")
        self.saved = {path: path.read_bytes() for n in nodes for path in self.tokens(n)}
        self.cluster.unpause(*nodes)
        return since

    def put_back(self, nodes: list[int], is_whole: bool) -> None:
        """A whole machine that goes back takes its tokens with it, so its node cannot tell."""
        for n in nodes:
            self.cluster.copy(f"copies/n{n}", f"data/n{n}")
        if is_whole:
            for path in (it for n in nodes for it in self.tokens(n)):
                path.unlink()
            for path, content in self.saved.items():
                path.write_bytes(content)
            self.cluster.boot(*nodes)

    def zones(self, zone: str) -> tuple[list[str], list[int]]:
        zones = self.rng.choice([[zone], [zone], [*NODES]])
        return zones, [n for it in zones for n in NODES[it]]

    def cut_gateways(self, seconds: float) -> None:
        ports = [0]
        for gateway in [*self.world.gateways.values()]:
            with suppress(OSError):  # It may just be ending.
                ports += udp_ports(gateway.proc.pid)
        listed = "{" + ",".join(map(str, {*ports})) + "}"
        with dropping(f"gateways{get_ident()}", f"udp dport {listed}", f"udp sport {listed}"):
            sleep(seconds)

    def down(self, nodes: list[int]) -> float:
        if self.rng.random() < 0.5:  # Commands are then under way at the outage, and some outlast it.
            Thread(target=self.cut_gateways, args=[self.rng.uniform(1.5, 3.5)], daemon=True).start()
            sleep(0.5)
        self.cluster.pause(*nodes)  # So that they go together, and no pair forms.
        self.cluster.kill(*nodes)
        return now()

    def blackout(self, zone: str) -> None:
        zones, nodes = self.zones(zone)
        if self.rng.random() < 0.3:
            self.cluster.term(*nodes)
        dead = self.down(nodes)
        if self.rng.random() < 0.5:
            self.cluster.boot(*nodes)
        self.restart(zones, nodes, dead)

    def two(self, zone: str) -> None:
        nodes = self.rng.sample(NODES[zone], 2)
        self.restart([zone], nodes, self.down(nodes))

    def rollback(self, zone: str) -> None:
        self.go_back(*self.zones(zone))

    def two_back(self, zone: str) -> None:
        self.go_back([zone], self.rng.sample(NODES[zone], 2))

    def go_back(self, zones: list[str], nodes: list[int]) -> None:
        copied = self.snapshot(nodes)
        sleep(self.rng.uniform(0.3, 3))
        dead = self.down(nodes)
        self.put_back(nodes, True)
        self.restart(zones, nodes, dead, lost_since=copied)

    def copies(self, _: str) -> None:
        """From copies of every node's directory, as the manuals up to 0.7.0 taught."""
        nodes = [*self.cluster.nodes]
        self.go_on_from(self.snapshot(nodes), lambda: self.put_back(nodes, False))

    def restore(self, zone: str) -> None:
        """From a backup that was taken under load. 0.7.0 has no such command."""
        if self.cluster.run("backup", "--help").returncode:
            return self.copies(zone)
        Path(self.cluster.dir, "backup").unlink(missing_ok=True)
        since = now()
        self.cluster.run("backup", "backup", check=True)
        self.go_on_from(since, lambda: self.cluster.run("restore", "backup", check=True))

    def go_on_from(self, copied: float, put_back: Callable[[], object]) -> None:
        nodes = [*self.cluster.nodes]
        sleep(self.rng.uniform(0.3, 2))
        self.world.is_checking_yard = True
        with self.world.quiet():
            self.world.end_clients()
            dead = self.down(nodes)
            put_back()
            self.start([*NODES], nodes, dead, lost_since=copied, is_restore=True)
            self.world.start_clients()
        self.release([*NODES], True)

    def restart(self, zones: list[str], nodes: list[int], dead: float, **more: float) -> None:
        if self.rng.random() < 0.3:  # No shard can take this order, so it must not count later.
            self.world.order("restart", zones[0], seconds=1)
        sleep(self.span())
        self.start(zones, nodes, dead, **more)
        self.release(zones, bool(more))

    def start(self, zones: list[str], nodes: list[int], dead: float, **more: float) -> None:
        self.world.record["restarts"].append(dict(zones=zones, dead=dead, started=now(), **more))
        for n in self.rng.sample(nodes, len(nodes)):
            self.cluster.start(n)
        if "lost_since" in more and len(nodes) == 2:
            self.choose_history(nodes)
        self.world.ready()

    def choose_history(self, gone_back: list[int]) -> None:
        """A shard that notices its two histories waits. The operator keeps the later turns."""
        sleep(3)
        for n in gone_back:
            if "different histories" in self.cluster.run("status").stdout:
                self.cluster.run("go-on-without", f"n{n}", "--accept-loss", "--timeout", "5")

    def restart_during_order(self, zone: str) -> None:
        """An order that was given for one hold must not end the next."""
        nodes = self.rng.sample(NODES[zone], self.rng.choice([2, 3]))
        with ThreadPoolExecutor() as pool:
            pool.submit(self.world.order, "restart", zone, 8)
            sleep(self.rng.uniform(0, 0.1))
            dead = self.down(nodes)
            sleep(1)  # By now the command has read the holds, or has found that it cannot.
            self.start([zone], nodes, dead)

    def release(self, zones: list[str], may_be_lost: bool) -> None:
        """The operator comes late. Meanwhile nodes fail again, and orders are given that must not end the hold."""
        world, rng = self.world, self.rng
        sleep(0.3)
        holds = self.cluster.status().get("holds", [])
        world.record["restarts"][-1]["listed"] = [it["zone"] for it in holds if it["name"] == "restart"]
        for zone in rng.sample(zones, len(zones)):
            for _ in range(rng.choice([1, 1, 2])):
                sleep(rng.uniform(0.2, 1.5))
                meanwhile = rng.choice(
                    ["", "", "kill", "term", "pause", "wipe", "two", "machines", "elsewhere"]
                )
                if meanwhile == "machines" and not world.is_checking_yard:
                    world.order("machines", seconds=3)
                elif meanwhile == "elsewhere" and len(zones) == 1:
                    world.order("restart", next(it for it in NODES if it != zone))
                elif meanwhile == "two":
                    self.restart_during_order(zone)
                elif meanwhile in SINGLE:
                    self.strike(meanwhile, zone)
            world.order("restart", rng.choice([zone, zone, None]))
        if world.is_checking_yard:
            sleep(3)
            world.is_checking_yard = False
        for what in ["machines", "shards"] * may_be_lost:
            world.order(what, seconds=5)
        if may_be_lost:  # A gateway that has had commands which its shard has lost is handed no more.
            with world.quiet():
                for endpoint in OWNERS:
                    world.gateways[endpoint].end("leave")
                    world.attach(endpoint)
