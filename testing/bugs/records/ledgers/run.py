#!/usr/bin/env python3
"""Runs lab.rs under random faults and checks the record: `run.py PROFILE [--faults a,b] [--seconds S]`."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
import check
from faults import Faults
from profiles import PROFILES


def main(make=Faults, judge=check.main):
    if "LEDGERS_INSIDE" not in os.environ:
        os.environ["LEDGERS_INSIDE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run("ip link set lo up".split(), check=True)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--faults", default="kill,term,pause,stutter,cut,mute,deaf,link,loss,two,reboot,wipe")
    parser.add_argument("--lab", default="target/checks/ledgers-lab")
    parser.add_argument("--upgrade-from", help="the lab of 0.7.0, which runs for the first ten faults")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--readers", action="store_true", help="every turn publishes a record")
    for name, default in dict(seconds=30, rate=150, jobs=0, nodes=3, cranes=6, stretch=1, seed=1).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    random.seed(args.seed)
    world = make(args)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        world.run()
    finally:
        for process in [*world.nodes.values(), *world.others]:
            process.kill()
            process.wait()
        shutil.rmtree(f"{world.dir}/data", ignore_errors=True)
    print("==", *sys.argv[1:], world.dir)
    failed = judge(world.dir)
    failed or shutil.rmtree(world.dir)
    sys.exit(int(failed))


if __name__ == "__main__":
    main()
