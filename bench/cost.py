#!/usr/bin/env python3
"""Counts what the protocol spends on one message, in the simulator under callgrind. Noise cannot touch the counts.

    cargo build --profile checks -p tidegate-drill --example cost
    bench/cost.py peak
    bench/cost.py plain --top 40 --by misses

`peak` is a tenth of peak.toml, in which each node is as busy as in the whole. `plain` is 50 ms of plain.toml.
`stop` has only stops to zones with gateways, and counts one machine's part. `--check` fails if a count is over its
budget in budgets.toml.

The simulated cache is 1 MiB, like one core's own. The nodes take turns in it, so each wakes with its data cold, as it
does on a shared machine. Prefetching does not lower the count of misses. Handlers and the simulator are left out.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from sweep import Table, as_toml, with_settings

ROOT = Path(__file__).resolve().parent.parent
WORKLOADS: dict[str, tuple[str, Table]] = {
    "peak": (
        "two-zones.toml",
        {"warmup": "700ms", "duration": "400ms", "traffic.zone-stop.rate": 10, "traffic.re-plan.rate": 0.5},
    ),
    "plain": ("plain.toml", {"warmup": "50ms", "duration": "50ms"}),
    "stop": (
        "stops-alone.toml",
        {
            "warmup": "200ms",
            "duration": "300ms",
            "traffic.zone-stop.rate": 100,
            "network": {"delay": "250us", "jitter": "250us"},
        },
    ),
}
CALLGRIND = ["valgrind", "-q", "--tool=callgrind", "--cache-sim=yes", "--I1=32768,8,64", "--D1=49152,12,64"]
CALLGRIND += ["--LL=1048576,16,64", "--dump-instr=yes", "--compress-pos=no"]
CALLGRIND += ["--toggle-collect=tidegate_drill::simulated::counts::counted"]
COLUMNS = ["instructions", "fetches", "misses", "hashing", "allocations"]
LEGEND = """fetches: lines of code that were not in the first cache; misses: lines of data that were in no cache;
hashing: instructions inside hash tables"""

PROTOCOL = re.compile(r"<?tidegate_(base|replication|rules|proto)::")
OUTSIDE = re.compile(r"<?(tidegate(_sim|_drill|_check|_scenario)?|keelhaven)::(?!heap)")
ALLOCATES = re.compile(r"Heap as .*GlobalAlloc>::alloc$")
HASH_TABLE = re.compile(r"hashbrown|rustc-hash|collections/hash")

Costs = Counter[str]


@dataclass
class Function:
    own: Costs = field(default_factory=Counter)
    # How often each instruction ran, by address.
    runs: Counter[int] = field(default_factory=Counter)
    spent_in: defaultdict[str, Costs] = field(default_factory=lambda: defaultdict(Counter))


def read_profile(path: Path) -> dict[str, Function]:
    functions: defaultdict[str, Function] = defaultdict(Function)
    names: dict[tuple[bool, str], str] = {}
    function, callee, file, is_call = Function(), "", "", False
    for line in path.read_text().splitlines():
        if named := re.match(r"(c?f[nlie])=\((\d+)\) ?(.*)", line):
            kind, number, name = named.groups()
            name = names.setdefault((kind.endswith("n"), number), re.sub(r"'\d+$", "", name))
            if kind == "fn":
                function = functions[name]
            elif kind == "cfn":
                callee = name
            elif kind[0] == "f":
                file = name
        elif line.startswith("calls="):
            is_call = True
        elif line[:1].isdigit():
            events = [*map(int, line.split()[2:]), *[0] * 9]
            costs = {"instructions": events[0], "fetches": events[3], "misses": events[7] + events[8]}
            if is_call:
                function.spent_in[callee].update(costs)
            else:
                function.own.update(costs, hashing=events[0] if HASH_TABLE.search(file) else 0)
                function.runs[int(line.split()[0], 16)] += events[0]
            is_call = False
    # Callgrind's own counts of calls would include the warm-up.
    for name, function in functions.items():
        if ALLOCATES.search(name) and function.runs:
            function.own["allocations"] = function.runs[min(function.runs)]
    return functions


def charge_to_protocol(functions: dict[str, Function]) -> dict[str, Costs]:
    """Each function of the protocol, with its share of the libraries' functions that it calls."""

    def with_libraries(name: str, callers: tuple[str, ...]) -> Costs:
        function = functions[name]
        costs = function.own.copy()
        for callee in list(function.spent_in):
            if not (PROTOCOL.match(callee) or OUTSIDE.match(callee) or callee in (name, *callers)):
                if callee not in libraries:
                    libraries[callee] = with_libraries(callee, (name, *callers))
                whole = sum(spent["instructions"] for spent in spent_on[callee]) or 1
                share = function.spent_in[callee]["instructions"] / whole
                costs.update({column: round(cost * share) for column, cost in libraries[callee].items()})
        return costs

    libraries: dict[str, Costs] = {}
    spent_on: defaultdict[str, list[Costs]] = defaultdict(list)
    for name, function in functions.items():
        for callee, spent in function.spent_in.items():
            spent_on[callee] += [spent] * (callee != name)
    return {name: with_libraries(name, ()) for name in list(functions) if PROTOCOL.match(name)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("--program", type=Path, default=ROOT / "target/checks/examples/cost")
    parser.add_argument("--top", type=int, default=0, help="also list this many functions")
    parser.add_argument("--by", choices=COLUMNS, default="instructions")
    parser.add_argument("--keep", type=Path, help="leave callgrind's profile here")
    parser.add_argument("--check", action="store_true", help="fail if a count is over its budget")
    arguments = parser.parse_args()
    file, settings = WORKLOADS[arguments.workload]
    scenario = with_settings(tomllib.loads((ROOT / "scenarios" / file).read_text()), settings)
    with tempfile.TemporaryDirectory() as scratch:
        path, profile = Path(scratch, file), arguments.keep or Path(scratch, "profile")
        path.write_text(as_toml(scenario))
        command = [*CALLGRIND, f"--callgrind-out-file={profile}", arguments.program, path]
        counts = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        spent = report(profile, counts["delivered"], arguments.top, arguments.by)
    spent["datagrams"] = sum(
        it["datagrams"] for kind in ("nodes", "clients", "gateways") for it in counts[kind]
    )
    print(f"{arguments.workload}, datagrams: {spent['datagrams'] / counts['delivered']:.3f} for each")
    if arguments.check:
        budget = tomllib.loads((ROOT / "bench/budgets.toml").read_text())[arguments.workload]
        # A count of nothing means that the profiler no longer finds what it counts.
        if wrong := [
            name for name, most in budget.items() if not 0 < spent[name] / counts["delivered"] <= most
        ]:
            sys.exit(f"{arguments.workload}: {', '.join(wrong)} not within the budget {budget}")


def report(profile: Path, messages: int, top: int, by: str) -> Costs:
    charged = charge_to_protocol(read_profile(profile))
    total = sum(charged.values(), Costs())
    rows = sorted(charged.items(), key=lambda row: -row[1][by])[:top]
    print(*(f"{column:>12}" for column in COLUMNS))
    for name, costs in [(f"each of {messages} messages", total), *rows]:
        name = re.sub(r"tidegate_(base|proto)::|\w+::(?=<impl)|serde_core::\w+::", "", name)
        print(*(f"{costs[column] / messages:12.1f}" for column in COLUMNS), name)
    print(LEGEND)
    return total


if __name__ == "__main__":
    main()
