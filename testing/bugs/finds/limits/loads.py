"""Scenario files for the scripts beside this one, and a way to run one as a drill on a few pinned cores.

loads.py mixed|gates [KEY=VALUE ...]     prints a scenario. The keys are those of MIXED and GATES.
"""

import contextlib
import glob
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
import timeit

MIXED = dict(
    nodes=10,
    zones=2,
    load=1.0,
    seconds=8,
    after=0,
    base=0.1,
    seed=3,
    short=1,
    periodic=1,
    groups=1,
    state=12288,
    large=1,
    stops=1,
    lower=1,
    gateways=0,
    tail="",
)
GATES = dict(
    nodes=30,
    zones=3,
    machines=60,
    load=1.0,
    seconds=8,
    after=0,
    base=0.25,
    seed=3,
    stops=3,
    wide=0.5,
    gateways=1,
    trips=1,
    tail="",
)


def table(head, **keys):
    return (
        head
        + "\n"
        + "".join(
            f"{key.rstrip('_')} = {json.dumps(value)}\n" for key, value in keys.items() if value is not None
        )
        + "\n"
    )


def scenario(name, it, terminal, steady, scaled):
    """`scaled` runs at `load` for `seconds`, and then at `base` for `after` seconds, under names that end in -after."""
    text = f'name = "{name}"\nseed = {it["seed"]}\nwarmup = "2s"\nduration = "{it["seconds"] + it["after"]}s"\n\n'
    text += table("[cluster]", nodes=it["nodes"]) + table("[terminal]", zones=it["zones"], **terminal)
    for traffic in steady:
        text += table("[[traffic]]", **traffic)
    for traffic in scaled:
        rate, end = traffic["rate"] * it["nodes"], f"{it['seconds']}s" if it["after"] else None
        text += table("[[traffic]]", **dict(traffic, rate=rate * it["load"], stop=end))
        if end:
            text += table(
                "[[traffic]]",
                **dict(traffic, name=traffic["name"] + "-after", rate=rate * it["base"], start=end),
            )
    return text + it["tail"].replace(";", "\n") + "\n"


def traffic(name, from_, to, rate, priority, ms, kind="message", **more):
    return dict(
        name=name, kind=kind, from_=from_, to=to, rate=rate, priority=priority, deadline=f"{ms}ms", **more
    )


def mixed(**changes):
    """Short deadlines, senders in step, small groups, states of 12 kB and large bulk. Rates are for each node."""
    it = dict(MIXED, **changes)
    ms = lambda short: short if it["short"] else 110
    scaled = [
        traffic(
            "fix",
            "carrier",
            "planner",
            550,
            "control",
            ms(55),
            bytes=80,
            work="2us",
            local=0.9,
            zipf=0.8,
            arrival="periodic" if it["periodic"] else "poisson",
        ),
        traffic(
            "steer", "planner", "carrier", 330, "control", ms(42), bytes=[48, 400], work="4us", local=0.9
        ),
        traffic(
            "near", "carrier", "carrier", 300, "control", ms(32), bytes=56, work="2us", local=0.9, zipf=0.6
        ),
    ]
    if it["groups"]:
        scaled += [
            traffic(
                "swap",
                "planner",
                "equipment",
                8,
                "control",
                70,
                "group",
                bytes=150,
                work="8us",
                members=3,
                release="20ms",
                local=1.0,
                span=2,
            )
        ]
    if it["lower"]:
        scaled += [
            traffic(
                "stack",
                "planner",
                "planner",
                360,
                "normal",
                450,
                bytes=[100, 3500],
                work="18us",
                local=0.65,
                zipf=0.7,
            ),
            traffic(
                "tidy", "planner", "planner", 170, "bulk", 2500, bytes=[100, 1800], work="12us", local=0.5
            ),
        ]
    if it["large"]:
        scaled += [
            traffic(
                "dump", "planner", "planner", 10, "bulk", 3000, bytes=[6000, 240000], work="400us", zipf=0.3
            )
        ]
    steady = [
        traffic(
            "halt",
            "client",
            "equipment",
            10 * it["zones"] * it["stops"],
            "safety",
            20,
            "stop",
            bytes=40,
            work="4us",
        )
    ] * bool(it["stops"])
    terminal = dict(
        carriers=6 * it["nodes"],
        planners=14 * it["nodes"],
        planner_state_bytes=it["state"],
        gateways=bool(it["gateways"]),
    )
    return scenario("mixed", it, terminal, steady, scaled)


def gates(**changes):
    """Every machine has a gateway. `stops` a second go to one zone each, and `wide` a second to all zones."""
    it = dict(GATES, **changes)
    scaled = [
        traffic("fix", "carrier", "planner", 125, "control", 100, work="1us", local=0.95),
        traffic("near", "carrier", "carrier", 55, "control", 50, work="1us", local=0.95),
        traffic("way", "planner", "equipment", 65, "normal", 200, bytes=[64, 200], work="2us", local=0.9),
        traffic("tidy", "planner", "planner", 155, "bulk", 2000, bytes=[64, 900], work="10us", local=0.7),
    ]
    steady = [
        traffic("halt", "client", "equipment", it["stops"], "safety", 20, "stop", bytes=32, work="2us")
    ] * bool(it["stops"])
    steady += [
        traffic(
            "halt-all",
            "client",
            "equipment",
            it["wide"],
            "safety",
            20,
            "stop",
            bytes=32,
            work="2us",
            zones=it["zones"],
        )
    ] * bool(it["wide"])
    terminal = dict(
        carriers=it["machines"] * it["zones"],
        planners=14 * it["nodes"],
        gateways=bool(it["gateways"]),
        trips=bool(it["trips"]) if it["gateways"] else None,
    )
    return scenario("gates", it, terminal, steady, scaled if it["load"] else [])


def program():
    """TIDEGATE may name a built `tidegate`."""
    if "TIDEGATE" not in os.environ:
        if subprocess.run("cargo build -q --profile checks -p tidegate-cli".split()).returncode:
            sys.exit(2)
        os.environ["TIDEGATE"] = os.path.abspath(
            os.environ.get("CARGO_TARGET_DIR", "target") + "/checks/tidegate"
        )
    return os.environ["TIDEGATE"]


def cores(count):
    """The first of those that this process may use."""
    mine = sorted(os.sched_getaffinity(0))
    if len(mine) < count:
        print(f"this needs {count} cores")
        sys.exit(2)
    return mine[:count]


def slow_packets(micros):
    """Moves this script to a network of its own, where each packet costs its sender about so much more processor time."""
    if "LOADS_INSIDE" not in os.environ:
        program()
        os.execvpe(
            "unshare", ["unshare", "-n", sys.executable, "-Bu", *sys.argv], dict(os.environ, LOADS_INSIDE="1")
        )
    subprocess.run("ip link set lo up".split(), check=True)

    def cost(rules):
        text = "add table ip slow\nflush table ip slow\nadd chain ip slow in { type filter hook input priority 1; }\n"
        subprocess.run(
            "nft -f -".split(),
            input=text + "add rule ip slow in ip ttl 1 drop\n" * rules,
            text=True,
            check=True,
        )
        with socket.socket(type=socket.SOCK_DGRAM) as own:
            own.bind(("127.0.0.1", 0))
            trip = lambda: (own.sendto(b"x", own.getsockname()), own.recv(9))
            return min(timeit.repeat(trip, number=50, repeat=20)) / 50 * 1e6

    if micros:
        bare = cost(0)
        return cost(int(4000 * micros / (cost(4000) - bare))) - bare


def stolen(on):
    """The seconds that a hypervisor has kept from these cores."""
    with open("/proc/stat") as file:
        return sum(int(it[8]) for it in map(str.split, file) if it[0] in [f"cpu{core}" for core in on]) / 100


def move_watcher(pid, spare):
    """The drill's thread that measures stalls takes a quarter of a core or more, which is no load of Tidegate's."""
    for _ in range(100):
        for task in glob.glob(f"/proc/{pid}/task/*"):
            with contextlib.suppress(OSError), open(task + "/comm") as file:
                if file.read().strip() == "drill-stalls":
                    return os.sched_setaffinity(int(os.path.basename(task)), spare)
        time.sleep(0.02)


def drill(text, on, *args, spare=None):
    """Gives the report, with the summary as `text`. The cores `spare` get the drill's own watching."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as home:
        with open(home + "/scenario.toml", "w") as file:
            file.write(text)
        command = [
            "taskset",
            "-c",
            ",".join(map(str, on)),
            program(),
            "drill",
            "scenario.toml",
            "--json",
            "report.json",
            "--data",
            home,
            *args,
        ]
        before, began = stolen(on), time.monotonic()
        # A virtual core that halts may wait long to be woken. AWAKE=1 keeps each busy with a loop that yields to all else.
        loop = [
            "chrt",
            "-i",
            "0",
            sys.executable,
            "-c",
            "import time\nwhile time.process_time() < 100: sum(range(999))",
        ]
        loops = [
            subprocess.Popen(["taskset", "-c", str(core), *loop]) for core in on if os.environ.get("AWAKE")
        ]
        child = subprocess.Popen(
            command, cwd=home, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        try:
            if spare:
                move_watcher(child.pid, spare)
            said = child.communicate(timeout=400)[0]
        finally:
            for process in [child, *loops]:
                process.kill()
                process.wait()
        share = (stolen(on) - before) / len(on) / (time.monotonic() - began)
        if not os.path.exists(home + "/report.json"):
            print(said[-2000:])
            sys.exit(2)
        with open(home + "/report.json") as file:
            return dict(json.load(file), text=said, stolen=share)


def calm_drill(text, on, most=0.12, tries=4, **more):
    """Runs it again while a hypervisor takes more than `most` of the cores."""
    for _ in range(tries):
        report = drill(text, on, **more)
        if report["stolen"] <= most:
            return report
        print(f"{report['stolen']:.0%} of the time was stolen, so that run does not count", flush=True)
    sys.exit(2)


def share(report, *names, since=0):
    """Of the valid operations of these traffics from that second on, those that were on time."""
    seconds = [it for name in names for it in report["traffic"][name]["timeline"] if it["at_s"] >= since]
    return sum(it["on_time"] for it in seconds) / max(1, sum(it["valid"] for it in seconds))


def broken(report):
    """Accepted misses and late reports that only the drill's own load can excuse, if anything."""
    count = lambda violation, excuse: (
        report["violations"].get(violation, 0) + report["excused"].get(excuse, 0)
    )
    return count("broken_admission", "miss_by_load"), count("late_report", "report_by_load")


def settings(words):
    def value(text):
        try:
            return json.loads(text)
        except ValueError:
            return text

    return {key: value(text) for key, _, text in (word.partition("=") for word in words)}


if __name__ == "__main__":
    print({"mixed": mixed, "gates": gates}[sys.argv[1]](**settings(sys.argv[2:])), end="")
