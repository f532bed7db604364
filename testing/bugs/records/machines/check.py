#!/usr/bin/env python3
"""Looks for a machine that moved when it must not: `check.py RECORD.json [HOW_MANY_TO_SHOW]`.

It reads only what buttons and gateways saw. A stop ran between its `sent` and its `done`, and a signal was handed over
between its `before` and its `at`. Each check takes the end that favours the runtime.
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[2] / "turns"))
from people import STOPS
from world import CARRIERS, HOLDERS, NODES, OWNERS, ZONES, Fields

FOREVER = float("inf")
# The manual gives a gateway 100 ms to stop handing a command over, and up to 400 more if confirmations are slow.
WITHDRAWN_S = 0.5
# Two handlers that run side by side may read the clock in the other order than their turns began.
SIDE_BY_SIDE_S = 0.001


def is_move(signal: Fields) -> bool:
    return signal["what"] == "command" and not signal["more"]["brakes"]


def is_brake(signal: Fields) -> bool:
    return signal["what"] in ("trip", "go_safe", "command") and not is_move(signal)


class Judge:
    def __init__(self, record: Fields) -> None:
        self.record, self.cases, self.failed = record, Counter(), defaultdict(list)
        self.sends = [dict(it, done=it["done"] or FOREVER) for it in record["sends"]]
        self.stops = [it for it in self.sends if it["kind"] in STOPS]
        self.resumes = [it for it in self.sends if it["kind"] == "resume" or it["resume_after"]]
        self.moves = [
            dict(it["more"], before=it["before"], at=it["at"], endpoint=gateway["endpoint"])
            for gateway in record["gateways"]
            for it in filter(is_move, gateway["signals"])
        ]
        self.latest_after_stop = 0.0
        for name, *evidence in record["troubles"]:
            self.need(name, False, *evidence)
        for probe in record["probes"]:
            self.need("stuck", not probe["unmoved"], *probe.values())
        for gateway in record["gateways"]:
            self.nothing_older_follows(gateway)
            self.every_stop_brakes(gateway)
            self.a_crash_costs_a_resume(gateway)
        self.stops_withdraw()
        self.restarts_hold()
        self.restores_stop()
        self.stops_stand()
        self.other_resumes_free_nothing()
        self.late_members_stop()
        self.each_zone_needs_its_resume()
        self.lists_are_true()

    def need(self, name: str, holds: object, *evidence: object) -> None:
        self.cases[name] += 1
        if not holds:
            self.failed[name].append(evidence)

    def delivered(self, machine: str) -> Iterator[Fields]:
        return (it for it in self.stops if it["outcomes"].get(machine) == "delivered")

    def is_lost(self, stop: Fields, zones: set[str], at: float) -> bool:
        """Whether two or three of a shard's disks had gone back to before this stop by that time."""
        return any(
            zones & {*it["zones"]} and it.get("lost_since", FOREVER) < stop["done"]
            for it in self.record["restarts"]
            if stop["sent"] < it["started"] < at
        )

    def is_resumed(self, holder: str | None, machine: str, since: float, until: float) -> bool:
        """Whether a resume may have been decided after `since` and have run by `until`. None is any holder."""
        return any(
            it["done"] > since and it["sent"] + it["resume_after"] * 0.99 < until
            for it in self.resumes
            if holder in (None, it["by"]) and (it["to"] == machine or it["to"] in NODES)
        )

    def is_default_resumed(self, machine: str, since: float, until: float) -> bool:
        is_own_holder = self.record["pairing"] == "field" and machine in CARRIERS
        return self.is_resumed("default" if is_own_holder else None, machine, since, until)

    def nothing_older_follows(self, gateway: Fields) -> None:
        heard, by = 0.0, None
        for signal in gateway["signals"]:
            more = signal["more"] or {}
            act = more.get("stands_for") or more
            if signal["what"] == "trip" and more["age"] is not None:
                began = signal["before"] - more["age"]
            else:
                began = act["began"] - SIDE_BY_SIDE_S if act.get("brakes") else 0.0
            if began > heard:
                heard, by = began, signal
            if is_move(signal) and by:
                self.need("older_move_follows", more["began"] >= heard, gateway["endpoint"], by, signal)

    def every_stop_brakes(self, gateway: Fields) -> None:
        signals, machine = gateway["signals"], OWNERS[gateway["endpoint"]]
        ended = gateway.get("ending", gateway["ended"]) or self.record["end"]
        upsets = gateway["upsets"] + [[it["since"], it["until"]] for it in self.record["faults"]]
        for stop in (it for it in self.delivered(machine) if signals and signals[0]["at"] < it["sent"]):
            later = [it for it in signals if it["at"] > stop["sent"]]
            braked = next((it["before"] for it in later if is_brake(it)), FOREVER)
            for move in [it for it in later if is_move(it) and it["more"]["began"] > stop["done"]][:1]:
                holds = braked < move["at"] or self.is_lost(stop, {ZONES[machine]}, move["at"])
                self.need("move_overtakes_brake", holds, gateway["endpoint"], stop, move)
            # A busy machine takes up to 0.3 s over each of the four commands that a brake may wait for.
            due = stop["done"] + 2
            if due < ended and not any(since < due and stop["sent"] < until + 2 for since, until in upsets):
                self.need("stop_never_brakes", braked < due, gateway["endpoint"], stop)

    def stops_withdraw(self) -> None:
        for move in self.moves:
            machine = OWNERS[move["endpoint"]]
            for stop in (it for it in self.delivered(machine) if move["began"] < it["sent"] < move["at"]):
                if not self.is_lost(stop, {ZONES[machine]}, move["at"]):
                    self.latest_after_stop = max(self.latest_after_stop, move["before"] - stop["done"])
                    self.need("moves_after_stop", move["before"] < stop["done"] + WITHDRAWN_S, stop, move)
        self.cases["moves_after_stop"] = len(self.moves)

    def a_crash_costs_a_resume(self, gateway: Fields) -> None:
        """Only `leave` ends a gateway in good order."""
        machine, ended = OWNERS[gateway["endpoint"]], gateway.get("ending")
        if machine in CARRIERS and gateway.get("how", "leave") != "leave":
            has_served = any(it["what"] == "command" for it in gateway["signals"])
            drives = (it for it in self.drives(machine) if it["endpoint"] == gateway["endpoint"])
            for drive in [it for it in drives if has_served and it["at"] > gateway["ended"]][:1]:
                holds = self.is_default_resumed(machine, ended, drive["at"])
                if not any(ended < it["started"] < drive["at"] for it in self.rollbacks()):
                    self.need("moves_after_crash", holds, gateway["how"], ended, drive)

    def rollbacks(self) -> list[Fields]:
        return [it for it in self.record["restarts"] if "lost_since" in it]

    def drives(self, machine: str) -> list[Fields]:
        return [it for it in self.moves if it["actor"] == machine and it["cause"] == "drive"]

    def ordered(self, what: str, zone: str, restart: Fields) -> float:
        """When the first such order began that may end this restart's hold. One from before it may not."""
        orders = (it for it in self.record["orders"] if it["what"] == what and it["zone"] in (None, zone))
        later = (it for it in orders if it["since"] > restart["dead"] and it["until"] > restart["started"])
        return min((it["since"] for it in later), default=FOREVER)

    def restarts_hold(self) -> None:
        for restart in self.record["restarts"]:
            if "listed" in restart:
                self.need("hold_unlisted", {*restart["listed"]} == {*restart["zones"]}, restart)
            for endpoint in (it for it, owner in OWNERS.items() if ZONES[owner] in restart["zones"]):
                ordered = self.ordered("restart", ZONES[OWNERS[endpoint]], restart)
                early = [
                    it
                    for it in self.moves
                    if it["endpoint"] == endpoint and it["at"] < ordered
                    if it["began"] > restart["dead"] or it["before"] > restart["dead"] + WITHDRAWN_S
                ]
                self.need("moves_before_order", not early, restart, ordered, early[:1])

    def restores_stop(self) -> None:
        """The order ends the hold, but not the stop that a known loss brings. Nor does a timer from the backup."""
        for restore in (it for it in self.record["restarts"] if it.get("is_restore")):
            for machine, zone in ZONES.items():
                moves = self.drives(machine) if machine in CARRIERS else self.moves
                later = (it for it in moves if it["actor"] == machine and it["began"] > restore["dead"])
                for move in sorted(later, key=lambda it: it["began"])[:1]:
                    holds = self.is_default_resumed(machine, restore["dead"], move["began"])
                    if machine not in CARRIERS:
                        holds = holds or self.ordered("machines", zone, restore) < move["at"]
                    self.need("moves_after_restore", holds, restore, move)

    def stops_stand(self) -> None:
        """Each holder's stop holds every member, and every joiner, until that holder resumes."""
        for machine in CARRIERS:
            drives = self.drives(machine)
            for stop in (it for it in self.stops if it["kind"] == "stop"):
                outcomes = stop["outcomes"]
                is_member = outcomes.get(machine) == "delivered"
                if not is_member and (machine in outcomes or "delivered" not in outcomes.values()):
                    continue
                held = (it for it in drives if it["began"] > stop["done"])
                if self.record["pairing"] == "key":
                    held = (it for it in held if it["by"] == stop["by"])
                if not is_member:
                    held = (it for it in held if it["place"] and it["place"]["zone"] == stop["to"])
                    held = (it for it in held if it["place"]["joined"] > stop["done"])
                for drive in sorted(held, key=lambda it: it["began"])[:1]:
                    holds = self.is_resumed(stop["by"], machine, stop["sent"], drive["began"])
                    holds = holds or self.is_lost(
                        stop, {ZONES[machine]} if is_member else {*NODES}, drive["at"]
                    )
                    self.need("moves_while_stopped" if is_member else "joiner_moves", holds, stop, drive)

    def each_zone_needs_its_resume(self) -> None:
        """One holder's stops of two zones are two stops."""
        own = [it for it in self.resumes if it["by"] == "terminal"]
        for stop in (
            it for it in self.stops if it["by"] == "terminal" and "delivered" in it["outcomes"].values()
        ):
            ends = (
                it["sent"] for it in own if it["to"] in (stop["to"], *CARRIERS) and it["sent"] > stop["sent"]
            )
            ended = min(ends, default=FOREVER)
            for machine in CARRIERS:
                is_member = stop["outcomes"].get(machine) == "delivered"
                early = [
                    it
                    for it in self.drives(machine)
                    if it["place"]
                    and it["place"]["zone"] == stop["to"]
                    and stop["done"] < it["began"] < ended
                    if is_member or (machine not in stop["outcomes"] and it["place"]["joined"] > stop["done"])
                    if not self.is_lost(stop, {*NODES}, it["at"])
                ]
                self.need("moves_on_other_zones_resume", not early, stop, early[:1])

    def stands(self, stop: Fields, machine: str, until: float) -> bool:
        is_resumed = self.is_resumed(stop["by"], machine, stop["sent"], until)
        return not is_resumed and not self.is_lost(stop, {*NODES}, until)

    def is_calm(self, since: float, until: float) -> bool:
        return not any(it["since"] < until and since < it["until"] + 2 for it in self.record["faults"])

    def other_resumes_free_nothing(self) -> None:
        """Once another holder has resumed, a standing stop bars every command but a stop's, under a rule or not."""
        for machine in CARRIERS if self.record["pairing"] != "key" else []:
            moves = [it for it in self.moves if it["actor"] == machine and it["cause"] not in STOPS]
            resumes = [
                it
                for it in self.resumes
                if it["kind"] == "resume" and it["outcomes"].get(machine) == "delivered"
            ]
            for stop in (it for it in self.delivered(machine) if it["kind"] == "stop"):
                resumed = min((it["done"] for it in resumes if it["sent"] > stop["done"]), default=FOREVER)
                later = sorted((it for it in moves if it["began"] > resumed), key=lambda it: it["began"])
                for move in later[:1]:
                    self.need("moves_between_resumes", not self.stands(stop, machine, move["at"]), stop, move)

    def late_members_stop(self) -> None:
        """A member that a zone's stop has passed by gets it soon after its shard can reach the keeper."""
        for stop in (it for it in self.stops if it["to"] in NODES and "delivered" in it["outcomes"].values()):
            for machine in (it for it, outcome in stop["outcomes"].items() if outcome != "delivered"):
                drives = (
                    it
                    for it in self.drives(machine)
                    if it["place"] and it["place"]["zone"] == stop["to"] and it["began"] > stop["done"] + 1
                    if self.is_calm(it["began"] - 1, it["began"])
                    if self.record["pairing"] != "key" or it["by"] == stop["by"]
                )
                for drive in sorted(drives, key=lambda it: it["began"])[:1]:
                    self.need(
                        "missed_member_moves", not self.stands(stop, machine, drive["began"]), stop, drive
                    )

    def lists_are_true(self) -> None:
        """`stops` names each machine that a button surely holds, and no button that all have surely seen released."""
        for listed in self.record["lists"]:
            for holder in HOLDERS:
                own = [it for it in self.sends if it["by"] == holder and it["sent"] < listed["until"]]
                stops = [it for it in own if it["kind"] == "stop"]
                rows = [it for it in listed["stops"] if holder in " ".join(it["holder"].values())]
                if not stops or self.rollbacks() or own[-1]["done"] > listed["since"] - 0.5:
                    continue
                if own[-1] is stops[-1]:
                    held = {it for it, outcome in own[-1]["outcomes"].items() if outcome == "delivered"}
                    self.need(
                        "stop_unlisted", held <= {it for row in rows for it in row["actors"]}, own[-1], listed
                    )
                elif self.is_calm(stops[-1]["sent"], listed["until"]):
                    resumes = own[own.index(stops[-1]) + 1 :]
                    if all({*it["outcomes"].values()} <= {"delivered"} for it in resumes):
                        self.need("ended_stop_listed", not rows, stops[-1], resumes, rows, listed["since"])

    def report(self, shown: int = 2) -> bool:
        """Prints the verdict, and says whether a check failed."""
        record = self.record
        counts = (
            f"{len(self.stops)} stops, {len(record['faults'])} faults, {len(record['restarts'])} restarts"
        )
        print(f"{len(self.moves)} moves of {len(record['gateways'])} gateways; {counts}; {dict(self.cases)}")
        print(f"the latest older move came {self.latest_after_stop * 1000:.0f} ms after its stop's outcome")
        for name, cases in self.failed.items():
            print(f"FAILED {name}: {len(cases)} of {self.cases[name]}")
            for case in cases[:shown]:
                print("   ", *case, sep="\n    ")
        return bool(self.failed)


if __name__ == "__main__":
    sys.exit(Judge(json.loads(Path(sys.argv[1]).read_text())).report(*map(int, sys.argv[2:])))
