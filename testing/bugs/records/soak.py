#!/usr/bin/env python3
"""Checks records for 30 minutes, through kills, pauses, cuts, restarts, bad disks and restores.

Two loads run side by side, each in rounds with other settings: witness.py, and ledgers.py or skewed.py. Run it as root, from the root
of a checkout. It exits with 0 if all held, 1 if a check failed, and 2 if a round could not be judged.

Checks of time also fail when the machine has no core to spare. They are listed apart, and fail the run with --timed.
"""

import argparse
import itertools
import os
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
ROUND = 90
BASIC = "restore,kill,pause,isolate"
WITNESS = [
    f"--rate 80 --mix basic,far,edges,rules,timers,tokens,asks,brakes --faults {BASIC},given_up,lone_leader,split",
    "--rate 60 --mix restarts,restarts,restarts,brakes,rules,basic --faults restore,regroup,power_cut,cell_power_cut,"
    "blackout,staggered_reboot,kill,pause,isolate,swap_gateway,lone_replica",
    "--rate 100",
    f"--rate 50 --mix tangle,tangle,brakes,rules,edges,far,large,asks --delay 500 --set planning_workers=2 --faults {BASIC},"
    "stutter,links,one_link,client_link,lossy,jitter,reboot,kill_two,move,mute,deaf,swap_gateway",
    "--rate 60 --mix basic,far,patient,edges,rules,timers,tokens,asks --faults restore,given_up,blackout,full_stop,"
    "power_cut,cell_power_cut,staggered_reboot,wipe,rollback,corrupt,wiped_move,new_rules",
    f"--rate 50 --mix basic,tokens,blinks,brakes --faults {BASIC},lone_leader,stop_takeover,backlog_kill,stutter,terminate,swap_gateway",
    f'--rate 80 --set settle_within="2s" --set shard_memory_mib=16 --faults {BASIC},long_cut,pause_client,kill_client,mute,deaf',
]
FAULTS = "--faults restore,restore,old_disk,flip,kill,term,pause,stutter,handover,overlap,stop_all,cut,mute,deaf,link,"
FAULTS += "loss,two,reboot,wipe,blackout"
LEDGERS = [
    f"all --rate 80 {FAULTS}",
    f"restarts --rate 80 {FAULTS},power,edit",
    f"timers --rate 80 {FAULTS}",
    f'shared --rate 60 --nodes 5 --stretch 3 --set replace_after="3s" {FAULTS}',
    "skewed all --nodes 6 --rate 60 --faults pause,kill,link,two",
    f'order --rate 60 --set tick="2ms" {FAULTS}',
    f"lives --rate 60 {FAULTS},power",
    f"local --rate 100 {FAULTS},edit",
    f"wide --rate 30 --set planning_workers=3 {FAULTS}",
    f"crossed --rate 60 {FAULTS}",
    f'large --rate 40 --nodes 4 --stretch 3 --set replace_after="3s" {FAULTS}',
    f'all --rate 60 --stretch 3 --set tick="25ms" --set settle_within="2s" {FAULTS}',
]
OLD_PROGRAMS = {"witness.py": "record-lab", "ledgers.py": "ledgers-lab"}
TIMED = {
    *"late_actor_report late_client_report accepted_missed accepted_group_missed stop_missed no_silence".split(),
    *"timer_missed_in_calm safety_timer_late report_300ms_late timer_300ms_late".split(),
}
UNPROMISED = {
    *"moves_after_stop far_deadline_unreported stop_missed_in_one_failure time_lost_though_sender_ran".split()
}


def program(name, build):
    if build:
        subprocess.run([HERE.parent / "build", name], check=True, stdout=subprocess.DEVNULL)
    return str(Path(f"target/release/{name}-lab").resolve())


def rounds(script, profiles, options, args, logs):
    """Gives each round's failed checks, or None if it could not be judged."""
    end, verdicts = time.monotonic() + 60 * args.minutes, []
    for number, profile in enumerate(itertools.cycle(profiles)):
        if (seconds := int(min(ROUND, end - time.monotonic() - 25))) < 45:
            return verdicts
        own, profile = ("skewed.py", profile[7:]) if profile.startswith("skewed ") else (script, profile)
        command = [HERE / own, *profile.split(), *options(number), "--seconds", str(seconds)]
        if args.upgrade_from and number == 1:
            command += ["--upgrade-from", Path(args.upgrade_from, OLD_PROGRAMS[script]).resolve()]
        log = logs / f"{Path(script).stem}-{number}.log"
        with log.open("w") as file:
            print(*command, file=file, flush=True)
            subprocess.run(["timeout", "400", sys.executable, *command], stdout=file, stderr=file)
        text = log.read_text()
        counts = re.findall(r"^FAILED (\w+): (\d+) of", text, re.M) + re.findall(
            r"^(\w+) \(of (\d+)\)", text, re.M
        )
        failed = {check: int(count) for check, count in counts if check not in UNPROMISED}
        turns = re.search(r'^(\d+) turns of|"turns": (\d+)', text, re.M)
        verdicts.append(failed if turns else None)
        said = f"{turns[1] or turns[2]} turns, {failed or 'held'}" if turns else "COULD NOT BE JUDGED"
        print(f"{log}: {said}", flush=True)
        kept = re.search(r"/dev/shm/(witness|ledgers)-[\w-]+", text)
        if kept and turns and not ({*failed} - TIMED or args.timed):
            shutil.rmtree(kept[0], ignore_errors=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1, help="of the witness's faults")
    parser.add_argument("--timed", action="store_true")
    parser.add_argument("--no-build", action="store_true", help="use the programs in target/release")
    parser.add_argument(
        "--upgrade-from",
        help="a directory with both programs, built on 0.5.0, on which the second rounds begin",
    )
    args = parser.parse_args()
    os.environ["WITNESS_PROGRAM"] = program("record", not args.no_build)
    lab, logs = program("ledgers", not args.no_build), Path(tempfile.mkdtemp(prefix="soak-"))
    with ThreadPoolExecutor(2) as pool:
        jobs = [
            pool.submit(
                rounds, "witness.py", WITNESS, lambda n: ["--seed", str(args.seed * 100 + n)], args, logs
            ),
            pool.submit(rounds, "ledgers.py", LEDGERS, lambda _: ["--lab", lab], args, logs),
        ]
    verdicts = [verdict for job in jobs for verdict in job.result()]
    failed = sum(map(Counter, filter(None, verdicts)), Counter())
    broken = {check: count for check, count in failed.items() if args.timed or check not in TIMED}
    print(f"{len(verdicts)} rounds, {verdicts.count(None)} not judged")
    print("checks of time that failed:", {check: failed[check] for check in TIMED & {*failed}} or "none")
    print("BROKEN" if broken else "HELD", broken or "")
    return 1 if broken else 2 if None in verdicts or not verdicts else 0


if __name__ == "__main__":
    sys.exit(main())
