#!/usr/bin/env python3
"""A year of the terminal's operations, on real processes, while containers keep moving. It checks its own results."""

import itertools
import json
import shutil
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from terminal import Event, Terminal, options, require, wait_for

STOPS_A_SECOND = 20


class Button:
    """A stop button, which stays connected all year."""

    def __init__(self, port: Terminal, of_set: str, within_ms: int) -> None:
        self.port, self.name, self.presses = port, f"button-{of_set}", 0
        self.line = json.dumps(
            {"broadcast": of_set, "kind": "stop", "priority": "safety", "within_ms": within_ms}
        )
        port.run("key", "issue", self.name, "--priority", "safety", "--target", of_set, "--kind", "stop")
        port.start(
            self.name, port.binary, "send", "--braked", "-c", port.seeds, "--key", f"keys/{self.name}.key"
        )

    def press(self) -> None:
        self.port.tell(self.name, self.line)
        self.presses += 1

    def reports(self, after: int) -> list[list[dict[str, Any]]]:
        """Those of each later press. The first of a press lists the machines that have not braked."""
        last, by_press = self.presses, defaultdict[int, list[dict[str, Any]]](list)

        def has_all() -> bool:
            by_press.clear()
            for report in (json.loads(line) for line in self.port.log(self.name) if line.startswith("{")):
                by_press[report["line"]].append(report)
            return last == 0 or any("not_braked" in report for report in by_press[last])

        wait_for(f"the reports of {self.name}", has_all)
        return [by_press[press] for press in range(after + 1, last + 1)]


def has_failed(stop: list[dict[str, Any]]) -> bool:
    return not all(report.get("outcome") == "delivered" or report.get("not_braked") == [] for report in stop)


def stopped(events: list[Event]) -> set[str]:
    """Not those that braked only for want of a command."""
    return {it.machine for it in events if it.what == "braked" and it.detail not in ("idle", "expired")}


class Year:
    def __init__(self, port: Terminal, jobs_a_second: int, stop_within_ms: int) -> None:
        port.open()
        self.port, self.jobs_a_second = port, jobs_a_second
        self.fleet_button, self.depot_button = (Button(port, it, stop_within_ms) for it in ("fleet", "depot"))
        # The first press waits for the connection, so it does not count.
        self.depot_button.press()
        self.depot_button.reports(0)
        self.is_closed = threading.Event()
        self.testing = threading.Thread(target=self.keep_stopping_the_depot, daemon=True)
        self.testing.start()
        self.berth_ships()

    def keep_stopping_the_depot(self) -> None:
        while not self.is_closed.wait(1 / STOPS_A_SECOND):
            self.depot_button.press()

    def berth_ships(self) -> None:
        self.port.start("ships", "psql", "-Xq", self.port.database)
        # Ships wait for a terminal that is two seconds behind, or a slow host would never catch up.
        self.port.tell(
            "ships", f"call plan({self.jobs_a_second // 10}, {2 * self.jobs_a_second}) \\watch 0.1"
        )

    def wait_for_moves(self, machines: list[str]) -> None:
        now = time.time()
        wait_for("every machine to move", lambda: self.port.movers(now) >= {*machines})

    def add_carriers(self, count: int, zone: str) -> None:
        port = self.port
        old = port.machines("fleet")
        port.append_machines("carrier", count, zone)
        port.apply()
        new = [it for it in port.machines("fleet") if it not in old]
        require(len(new) == count, f"the new carriers are {new}")
        wait_for("only the new carriers to be stopped", lambda: port.machines("fleet", "--stopped") == new)
        port.put_to_work(new)

    # Steps that must stop no machine and fail no stop.

    def rest(self) -> None:
        """Shows what this machine does to stops when nothing happens."""
        time.sleep(3)

    def buy_carriers(self) -> None:
        self.add_carriers(10, "yard")

    def build_zone(self) -> None:
        port, nodes = self.port, ["rail-0", "rail-1", "rail-2"]
        for rack, name in enumerate(nodes):
            address = port.address(len(port.nodes()))
            port.append(
                f'[[node]]\nname = "{name}"\naddress = "{address}"\nzone = "rail"\ndomain = "rack-{rack}"'
            )
        port.start_nodes(*nodes)
        self.add_carriers(4, "rail")

    def back_up(self) -> str:
        name = f"night-{len(list(self.port.directory.glob('*.backup'))) + 1}.backup"
        self.port.run("backup", name, "--timeout", "120")
        self.port.run("backup", "--verify", name)
        return name

    def change_rule(self) -> None:
        rules = self.port.directory / "rules.toml"
        rules.write_text(rules.read_text().replace("150ms", "120ms"))
        self.port.apply()

    def crash_office(self) -> None:
        """The feed is killed, and the reader misses 500 jobs."""
        port = self.port
        port.end("feed", "reader", how=signal.SIGKILL)
        port.start("feed")
        now = time.time()
        port.query("call plan(500)")
        wait_for("500 jobs", lambda: len({it.detail for it in port.events(now) if it.what == "moved"}) >= 500)
        port.start("reader")

    # The others.

    def ship_release(self) -> None:
        port = self.port
        port.binary = port.binary.with_name("terminal-2")
        for node in port.nodes():
            port.end(node)
            port.start_nodes(node)
            port.wait_until_whole()
        wait_for("the migration", lambda: "trips" in port.attempt("inspect", "carrier/0", "--json").stdout)

    def lose_rack(self) -> None:
        """A node of each zone dies, and comes back with a new disk."""
        port = self.port
        rack = [node for node in port.nodes() if node.endswith("-1")]
        port.wait_until_whole()
        port.end(*rack, how=signal.SIGKILL)
        self.wait_for_moves(port.machines("fleet"))
        for node in rack:
            shutil.rmtree(port.directory / "data" / node)
        port.start_nodes(*rack)
        port.wait_until_whole()

    def repair_carrier(self) -> None:
        port = self.port
        now = time.time()
        port.run("park", "carrier/0")
        wait_for("its brake", lambda: "carrier/0" in stopped(port.events(now)))
        parked = time.time()
        port.resume()
        self.wait_for_moves([it for it in port.machines("fleet") if it != "carrier/0"])
        require("carrier/0" not in port.movers(parked), "a parked carrier has moved")
        port.run("unpark", "carrier/0")
        port.resume()

    def press_button(self) -> None:
        """The button has run since the opening, and must reach the machines that were added since."""
        port, button, now = self.port, self.fleet_button, time.time()
        fleet = port.machines("fleet")

        def has_stopped() -> bool:
            button.press()
            [stop] = button.reports(button.presses - 1)
            reached = {report.get("to") for report in stop}
            require(
                has_failed(stop) or reached >= {*fleet}, f"a stop has skipped machines, and succeeded: {stop}"
            )
            return not has_failed(stop)

        wait_for("a stop that succeeds", has_stopped)
        wait_for("the trips", lambda: stopped(port.events(now)) >= {*fleet})
        time.sleep(1)
        events = port.events(now)
        for machine in fleet:
            own = (it for it in events if it.machine == machine)
            since_trip = itertools.dropwhile(lambda it: not stopped([it]), own)
            require({it.what for it in since_trip} == {"braked"}, f"{machine} did not stay stopped")
        print(f"  Press {button.presses} braked all {len(fleet)} machines.")
        port.resume()

    def live(self, step: Callable[["Year"], object]) -> tuple[int, int]:
        """Gives how many working machines it has stopped, and how many stops have failed."""
        port, began, pressed = self.port, time.time(), self.depot_button.presses
        working = port.machines("fleet")
        step(self)
        took = time.time() - began
        self.wait_for_moves(port.machines("fleet"))
        port.require_running()
        stops = self.depot_button.reports(pressed)
        events = [it for it in port.events(began) if it.machine in working]
        lifts = sorted(it.time for it in events if it.what == "moved" and it.machine.startswith("crane"))
        pause = max(later - earlier for earlier, later in itertools.pairwise([began, *lifts]))
        failed = [stop for stop in stops if has_failed(stop)]
        print(
            f"{step.__name__:15}{took:5.1f} s: {len(stopped(events))} machines stopped, {len(failed)} of {len(stops)} stops failed,"
            f" {len(lifts)} lifts with at most {pause:.2f} s between",
            flush=True,
        )
        if failed:
            print(f"  The first that failed is line {failed[0][0]['line']} in logs/{self.depot_button.name}.")
        return len(stopped(events)), len(failed)

    def stop_testing(self) -> None:
        self.is_closed.set()
        self.testing.join()

    def close(self) -> None:
        self.port.end("ships")
        self.port.query(
            "select pg_terminate_backend(pid, 60000) from pg_stat_activity where query like 'call%'"
        )
        print(f"Each of {self.port.audit()} jobs was lifted once, driven once and stored once.")

    def restore(self) -> None:
        """Every disk is lost, and so are the feed's marks. The backup's ids keep the jobs from running again."""
        port, nodes = self.port, self.port.nodes()
        backup = self.back_up()
        clients = [name for name in port.processes if name.startswith(("gateway", "feed", "reader"))]
        port.end(*clients, self.fleet_button.name, self.depot_button.name)
        port.end(*nodes, how=signal.SIGKILL)
        shutil.rmtree(port.directory / "data")
        port.run("restore", backup)
        port.query("update jobs set is_sent = false")
        port.start_nodes(*nodes)
        for name in clients:
            port.start(name)
        port.insist("release", "restart")
        wait_for(
            "every machine to be held", lambda: port.machines("fleet", "--stopped") == port.machines("fleet")
        )
        port.resume()
        port.query("call plan(100)")
        print(f"After a restore, and every job sent again, the same holds for {port.audit()}.")
        require(
            any("restored" in line for line in port.log("reader")), "the reader was not told of the restore"
        )


HARMLESS = [Year.rest, Year.buy_carriers, Year.build_zone, Year.back_up, Year.change_rule, Year.crash_office]
STEPS = {
    it.__name__: it
    for it in [*HARMLESS, Year.ship_release, Year.lose_rack, Year.repair_carrier, Year.press_button]
}


def main() -> None:
    parser = options(__doc__)
    parser.add_argument("--steps", nargs="+", choices=[*STEPS, "restore"], default=[*STEPS, "restore"])
    parser.add_argument("--rate", type=int, default=100, help="jobs a second, in tens")
    parser.add_argument("--stop-within-ms", type=int, default=20)
    given = parser.parse_args()
    if given.rate < 10 or given.stop_within_ms < 1:
        parser.error("--rate must be at least 10, and --stop-within-ms at least 1")
    with Terminal(given.directory, given.binaries, given.port) as port:
        year = Year(port, given.rate, given.stop_within_ms)
        harmful = []
        try:
            for name in (name for name in STEPS if name in given.steps):
                machines, stops = year.live(STEPS[name])
                if STEPS[name] in HARMLESS and (machines or stops):
                    harmful.append(name)
        finally:
            year.stop_testing()
        year.close()
        if "restore" in given.steps:
            year.restore()
        require(not harmful, f"these steps have stopped a machine or failed a stop: {harmful}")


if __name__ == "__main__":
    main()
