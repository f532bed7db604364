#!/usr/bin/env python3
"""Checks records for 30 minutes, through kills, pauses, cuts, short links, restarts, bad disks and restores.

Six lists of rounds run side by side. Run it as root, from the root of a checkout. It exits with 0 if all held, 1 if a
check failed, and 2 if a round could not be judged.

Lateness that waits for a core explain is listed apart. Other lateness fails the run with --timed.
"""

import argparse
import itertools
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.append(str(HERE / "witness"))
from checks import MISSES
from judge import UNPROMISED

ROUND_S = 75
BASIC = "restore,kill,pause,isolate"
WITNESS = [
    f"--rate 80 --mix basic,far,edges,rules,timers,tokens,asks,brakes --faults {BASIC},given_up,lone_leader,split,congest",
    "--rate 60 --mix restarts,restarts,restarts,brakes,rules,basic --faults restore,regroup,power_cut,cell_power_cut,"
    "blackout,staggered_reboot,kill,pause,isolate,swap_gateway,lone_replica",
    "--rate 100",
    f"--rate 50 --mix tangle,tangle,brakes,rules,edges,far,large,asks --delay 500 --set planning_workers=2 --faults {BASIC},"
    "stutter,links,one_link,client_link,lossy,jitter,reboot,kill_two,move,mute,deaf,swap_gateway",
    "--rate 60 --mix basic,far,patient,edges,rules,timers,tokens,asks --faults restore,given_up,blackout,full_stop,"
    "power_cut,cell_power_cut,staggered_reboot,wipe,rollback,corrupt,wiped_move,new_rules",
    f"--rate 50 --mix basic,tokens,blinks,brakes --faults {BASIC},lone_leader,stop_takeover,backlog_kill,stutter,terminate,"
    "swap_gateway,congest",
    f'--rate 80 --set settle_within="2s" --set shard_memory_mib=16 --faults {BASIC},long_cut,pause_client,kill_client,mute,deaf',
    "--rate 150 --faults none",
]
BRIEF = "--faults kill,term,pause,stutter,handover,overlap,cut,mute,deaf,link,loss,narrow,two,reboot,blackout,calm"
FAULTS = f"{BRIEF},restore,restore,old_disk,flip,full_stop,wipe,backup"
COPIES = "--nodes 5 --stretch 2 --faults second,second,broken_drain,handover,narrow,wipe,copy,old_disk"
LAYOUTS = "--faults apply,apply,apply,revoke,revoke,seeds,wipe,restore,old_disk,backup"
FEEDS = "--jobs 15 --readers"
LEDGERS = [
    f"all --rate 80 {FEEDS} {FAULTS}",
    f"restarts --rate 80 {FAULTS},power,edit",
    f"all --rate 80 {FEEDS} --nodes 5 --faults backup,backup,backup,kill,old_disk,wipe,handover",
    f"heavy --rate 30 --cranes 20 {FEEDS} {COPIES}",
    f"all --rate 60 --nodes 4 {LAYOUTS}",
    f"timers --rate 80 {FEEDS} {FAULTS}",
    f'shared --rate 60 --nodes 5 --stretch 3 --set replace_after="3s" {FAULTS}',
    "skewed all --nodes 6 --rate 60 --faults pause,kill,link,two",
    f'order --rate 60 --set tick="2ms" {FAULTS}',
    f"lives --rate 60 {FEEDS} {FAULTS},power",
    f"all --rate 60 {FEEDS} {COPIES}",
    f"local --rate 100 {FAULTS},edit",
    f"wide --rate 30 --set planning_workers=3 {FAULTS}",
    f"crossed --rate 60 {FAULTS}",
    f'large --rate 40 --nodes 4 --stretch 3 --set replace_after="3s" {FAULTS}',
    f'all --rate 60 --stretch 3 --set tick="25ms" --set settle_within="2s" {FAULTS}',
]
STREAMS = [
    f"streams --rate 40 --cranes 12 {BRIEF},calm,starve,apply,apply",
    f"plain --rate 40 --cranes 12 {FAULTS},starve",
    f"streams --rate 40 --cranes 12 {FEEDS} {COPIES}",
    f"streams --rate 40 --cranes 12 --set shard_memory_mib=16 --set planning_workers=2 {FAULTS},power",
    f"bursts --rate 8 {BRIEF}",
    f'streams --rate 40 --cranes 12 --stretch 3 --set settle_within="2s" {BRIEF}',
]
MACHINES = [
    "stops",
    "restarts",
    "buttons --pairing field",
    "buttons --pairing sender",
    "buttons --pairing key",
    "restarts --pairing sender",
    "restarts --pairing key",
]
BUSY = [
    "runs",
    "groups --gap 0.3",
    "flood --clients 3",
    "mixed",
    "edges",
    "arrears --sessions 2",
    "large",
    "mixed --sessions 2",
    "runs --nodes 5",
    "groups --nodes 5",
]
LISTS = {
    "machines": ("machines", "machines", MACHINES),
    "witness": ("witness", "record", WITNESS),
    "ledgers": ("ledgers", "ledgers", LEDGERS),
    "streams": ("ledgers", "ledgers", STREAMS),
    "busy": ("busy", "busy", BUSY),
    "changes": ("machines", "machines", ["growth", "moves", "pins", "rests"]),
}
# These rounds have scripts of their own.
SCRIPTS = {"skewed", "growth", "moves", "pins", "rests"}
# Their records have up to 100,000 rows a second.
BUSY_ROUND_S = 15
TIMED = {"late_actor_report", "late_client_report", "late_timer", "rested_stop_missed", *MISSES}


def is_timed(check):
    return check.removesuffix("_in_stall") in TIMED


def rounds(name, args, logs):
    """Gives each round's failed checks, or None if it could not be judged. The seed picks the first round."""
    (folder, lab, profiles), end, verdicts = LISTS[name], time.monotonic() + 60 * args.minutes, []
    for number in itertools.count():
        if (seconds := int(min(ROUND_S, end - time.monotonic() - 25))) < 40:
            return verdicts
        seconds = BUSY_ROUND_S if name == "busy" else seconds
        profile = profiles[(args.seed + number) % len(profiles)].split()
        script = HERE / folder / (f"{profile.pop(0)}.py" if profile[0] in SCRIPTS else "run.py")
        command = [script, *profile, "--seed", str(args.seed * 100 + number), "--seconds", str(seconds)]
        command += ["--lab", logs / f"{lab}-lab"]
        if args.upgrade_from and number == 1 and script.stem == "run" and folder in ("witness", "ledgers"):
            command += ["--upgrade-from", Path(args.upgrade_from, f"{lab}-lab").resolve()]
        log = logs / f"{name}-{number}.log"
        with log.open("w") as file:
            print(*command, file=file, flush=True)
            subprocess.run(["timeout", "500", sys.executable, *command], stdout=file, stderr=file)
        text = log.read_text()
        counts = re.findall(r"^FAILED (\w+): (\d+) of", text, re.M)
        counts += re.findall(r"^(\w+) \(of (\d+)\)", text, re.M)
        failed = {check: int(count) for check, count in counts if check not in UNPROMISED}
        turns = re.search(r'^(\d+ \w+) of|"turns": (\d+)', text, re.M)
        verdicts.append(failed if turns else None)
        said = f"{turns[1] or turns[2] + ' turns'}, {failed or 'held'}" if turns else "COULD NOT BE JUDGED"
        print(f"{log}: {said}", flush=True)
        kept = re.search(r"/dev/shm/(witness|ledgers|busy)-[\w-]+", text)
        if kept and turns and all(it.endswith("_in_stall") for it in failed):
            shutil.rmtree(kept[0], ignore_errors=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--seed", type=int, default=0, help="of the faults")
    parser.add_argument("--only", choices=LISTS, action="append", help="one of the lists")
    parser.add_argument("--timed", action="store_true")
    parser.add_argument("--no-build", action="store_true", help="use the programs in target/checks")
    parser.add_argument(
        "--upgrade-from",
        help="a directory with the programs, as `build-0.7.0` prints it, on which the second rounds begin",
    )
    args = parser.parse_args()
    logs = Path(tempfile.mkdtemp(prefix="soak-"))
    for lab in "record", "ledgers", "machines", "busy":
        if not args.no_build:
            subprocess.run([HERE.parent / "build", lab], check=True, stdout=subprocess.DEVNULL)
        shutil.copy(f"target/checks/{lab}-lab", logs)  # A later build must not change it.
    with ThreadPoolExecutor(len(LISTS)) as pool:
        verdicts = [
            it for each in pool.map(lambda name: rounds(name, args, logs), args.only or LISTS) for it in each
        ]
    for program in logs.glob("*-lab"):
        program.unlink()
    failed = sum(map(Counter, filter(None, verdicts)), Counter())
    stalled = {it: failed.pop(it) for it in [*failed] if it.endswith("_in_stall")}
    broken = {check: count for check, count in failed.items() if args.timed or not is_timed(check)}
    print(f"{len(verdicts)} rounds, {verdicts.count(None)} not judged")
    print("late while threads waited for a core:", stalled or "none")
    print("late otherwise:", {check: failed[check] for check in TIMED & {*failed}} or "none")
    print("BROKEN" if broken else "HELD", broken or "")
    return 1 if broken else 2 if None in verdicts or not verdicts else 0


if __name__ == "__main__":
    sys.exit(main())
