#!/usr/bin/env python3
"""Runs each profile of load and faults, and lists the checks that failed: `all.py [--seed N] [--seconds S] [PROFILE...]`.
Exits with 0 if all held, 1 if not, and 2 if a run could not be judged."""

import argparse
import json
import re
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

sys.dont_write_bytecode = True
from judge import UNPROMISED

PROFILES = {
    "calm": "--rate 150 --faults none",
    "zones": "--rate 40 --mix brakes,brakes,brakes,edges,blinks --faults none",
    "faults": "--rate 200",
    "takeovers": "--rate 60 --mix basic,tokens,blinks,brakes --faults stop_takeover,backlog_kill,kill,pause,stutter,terminate",
    "tangle": "--rate 100 --mix tangle,tangle,brakes,rules,edges,far,large,asks --delay 500 --set planning_workers=2 "
    "--faults kill,pause,stutter,links,one_link,client_link,lossy,jitter,reboot,kill_two,move,mute,deaf,swap_gateway",
    "restarts": "--rate 100 --mix basic,far,patient,edges,rules,timers,tokens,asks "
    "--faults blackout,full_stop,power_cut,cell_power_cut,staggered_reboot,wipe,rollback,corrupt,wiped_move,new_rules",
    "stops": "--rate 60 --mix restarts,restarts,restarts,restarts,brakes "
    "--faults power_cut,cell_power_cut,blackout,staggered_reboot,kill,pause,stutter,isolate,kill_two,swap_gateway",
    "forgetting": '--rate 120 --set settle_within="2s" --set shard_memory_mib=16 --faults long_cut,pause_client,kill_client,mute,deaf,kill,flood',
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds", type=float, default=60, help="of each profile; a third of that for those with no fault"
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the records of runs that failed (up to 0.5 GB each)"
    )
    parser.add_argument("profiles", nargs="*", help=", ".join(PROFILES))
    args = parser.parse_args()
    failed, cases, unjudged = Counter(), Counter(), []
    for n, name in enumerate(args.profiles or PROFILES):
        seconds = args.seconds / (3 if "--faults none" in PROFILES[name] else 1)
        options = [
            "--keep",
            "--seed",
            str(args.seed * 10 + n),
            "--seconds",
            str(seconds),
            *PROFILES[name].split(),
        ]
        print(f"== {name}: run.py", *options, flush=True)
        text = subprocess.run(
            [sys.executable, Path(__file__).with_name("run.py"), *options], stdout=subprocess.PIPE, text=True
        ).stdout
        print(text, flush=True)
        found = re.search(r"^records: (.*)$", text, re.M)
        if not found or not (path := Path(found[1], "verdict.json")).exists():
            unjudged.append(name)
            continue
        verdict = json.loads(path.read_text())
        broken = {check: count for check, count in verdict["failed"].items() if check not in UNPROMISED}
        failed.update(broken)
        cases.update(verdict["cases"])
        if not verdict["figures"].get("deliveries"):
            unjudged.append(name)
        if not (broken and args.keep):
            shutil.rmtree(path.parent)
    print(
        f"{sum(cases.values())} cases of {len(cases)} checks. Held:",
        *sorted({*cases} - {*failed} - UNPROMISED),
    )
    for check, count in sorted(failed.items()):
        print(f"FAILED {check}: {count} of {cases[check]}")
    unjudged and print("could not be judged:", *unjudged)
    return 2 if unjudged else 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
