#!/usr/bin/env python3
"""Sends bursts, floods or groups under the ledgers' faults, and checks the record: `run.py PROFILE [--prove]`."""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.append(str(HERE.parent / "ledgers"))
import judge
from faults import Faults
from prove import prove
from world import now

CRANES, PLANNERS = 72, 12
RUNS = dict(
    bursts=[1, 30, 100, 300, 300, 1500], pauses_ms=[0, 2, 20, 60, 150], withins_ms=[20, 100, 300, 2000]
)
RUNS |= dict(specials=[0, 2000, 2000, 20_000, 200_000], groups=[2, 3, 20], groups_after=0, edges=10)
RUNS |= dict(sizes=[500, 3000, 20_000], backdates=[0, 0, 0, 40])
PROFILES = dict(
    runs=RUNS,
    # Streams turn busy and idle all the time, and their messages wait for those of other priorities.
    mixed=RUNS | dict(bursts=[30, 100, 300, 600], pauses_ms=[0, 1, 3, 8, 20], specials=[0, 50_000, 200_000]),
    edges=RUNS | dict(edges=100, pauses_ms=[0, 3, 20]),
    flood=RUNS | dict(bursts=[100, 3000, 30_000], pauses_ms=[0, 0, 0, 1200], specials=[0, 200, 2000]),
    # Many messages are overdue, or nearly so, when they are offered.
    arrears=RUNS | dict(bursts=[100, 1000, 3000], pauses_ms=[0, 1, 5, 40], backdates=[0, 50, 100, 300]),
    large=RUNS
    | dict(
        bursts=[1, 30, 100, 300],
        specials=[2000, 50_000, 400_000],
        sizes=[9000, 9000, 70_000, 500_000, 4_000_000],
    ),
    groups=RUNS | dict(bursts=[0, 0, 3, 100], groups=[2] * 8 + [3, 3, 4, 8, 16, 30, 70], groups_after=5),
)
FAULTS = "kill,kill,pause,pause,stutter,cut,mute,deaf,link,loss,overlap,handover,two,wipe"


class World(Faults):
    def __init__(self, args):
        self.args, self.nodes, self.others, self.faults, self.seeded = args, {}, [], [], set()
        self.dir, self.lab = tempfile.mkdtemp(prefix="busy-", dir="/dev/shm"), os.path.abspath(args.lab)
        self.cranes = [f"crane/{n}" for n in range(CRANES)]
        self.planners = [f"planner/{n}" for n in range(PLANNERS)]
        self.mix = PROFILES[args.profile] | dict(cranes=CRANES, planners=PLANNERS)
        self.command("init", "--nodes", str(args.nodes), "--port", "20000")
        file = Path(self.dir, "cluster.toml")
        text = file.read_text().split("[[actors]]")[0]
        text += f'[[actors]]\ntype = "crane"\ncount = {CRANES}\nequipment = true\n'
        file.write_text(text + f'[[actors]]\ntype = "planner"\ncount = {PLANNERS}\n')
        shutil.copy(HERE / "rules.toml", self.dir)
        for folder in "trace", "counters":
            os.mkdir(f"{self.dir}/{folder}")
        self.command("check")
        for n in range(args.nodes):
            self.boot(n)

    def pause_client(self, _, span):
        (client := random.choice(self.others)).send_signal(signal.SIGSTOP)
        time.sleep(span)
        client.send_signal(signal.SIGCONT)

    def ends(self):
        words = [self.lab, "ends", *self.cranes, *self.planners]
        lines = subprocess.check_output(words, cwd=self.dir, text=True).splitlines()
        return dict(zip([*range(CRANES), *range(1000, 1000 + PLANNERS)], map(json.loads, lines)))

    def run(self):
        self.start_all()
        self.ready()
        args, end = self.args, time.time() + self.args.seconds
        for n in range(args.clients):
            role = "session" if n < args.sessions else "client"
            words = [role, str(args.seed * 10 + n), str(args.seconds), json.dumps(self.mix)]
            self.others.append(subprocess.Popen([self.lab, *words], cwd=self.dir))
        time.sleep(1)
        while time.time() < end and args.faults != "none":
            self.fault(random.choice(args.faults.split(",")))
            time.sleep(random.uniform(0, args.gap))
        exits = [it.wait(args.seconds + 90) for it in self.others]
        before = None
        while before != (before := self.ends()):
            time.sleep(2)
        self.faults += [("DIED", n, now(), now()) for n, it in self.nodes.items() if it.poll() is not None]
        record = dict(ends=before, faults=self.faults, exits=exits)
        Path(self.dir, "record.json").write_text(json.dumps(record))


def main():
    if "LEDGERS_INSIDE" not in os.environ:
        os.environ["LEDGERS_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run("ip link set lo up".split(), check=True)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--faults", default=FAULTS + ",pause_client")
    parser.add_argument("--lab", default="target/checks/busy-lab")
    parser.add_argument("--gap", type=float, default=1.5, help="the most seconds between two faults")
    parser.add_argument("--prove", action="store_true", help="then corrupt the record for each check")
    for name, default in dict(seconds=20, clients=2, sessions=1, nodes=3, stretch=1, seed=1).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args(namespace=argparse.Namespace(upgrade_from=None))
    random.seed(args.seed)
    world = World(args)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        world.run()
    finally:
        for process in [*world.nodes.values(), *world.others]:
            process.kill()
            process.wait()
        shutil.rmtree(f"{world.dir}/data", ignore_errors=True)
    print("==", *sys.argv[1:], world.dir)
    failed = judge.Judge(judge.Record(world.dir)).report() | (args.prove and not prove(world.dir))
    failed or shutil.rmtree(world.dir)
    sys.exit(int(failed))


if __name__ == "__main__":
    main()
