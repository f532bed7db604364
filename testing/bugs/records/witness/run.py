#!/usr/bin/env python3
"""Runs Tidegate under load and random faults, and exits with 0 only if every promise held.

Needs root (for its own network namespace), nft and tc. A failed run keeps its records in shared memory."""

import argparse
import os
import random
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
import judge
from cluster import NODES, Cluster, now
from faults import ALONE, EXCLUSIVE, FAULTS, Faults

MIX = "basic,basic,basic,basic,basic,basic,timers,failures,asks,far,large,slow,rules,brakes,tangle,tokens,blinks,edges"
MIX += ",restarts"


def one_round(faults, rng, deck, names, most):
    """Deals one fault or several at once, each to a node of its own, and waits until all is well again."""
    if not deck:
        deck += rng.sample(names, len(names))
    chosen = [deck.pop()]
    for name in rng.sample(names, len(names)) if rng.random() < 0.6 else []:
        clash = any(name in group and group & {*chosen} for group in EXCLUSIVE) or ALONE & {name, *chosen}
        if len(chosen) < most and not clash and name not in chosen:
            chosen.append(name)
    dealt, start = list(zip(chosen, rng.sample(NODES, len(chosen)))), now()

    def inflict(name, node, own):
        time.sleep(own.uniform(0, 0.5))
        since = now()
        getattr(faults, name)(own, node)
        faults.c.note("fault", name=name, node=node, since=since)

    with ThreadPoolExecutor(most) as pool:
        for job in [pool.submit(inflict, name, node, random.Random(rng.random())) for name, node in dealt]:
            job.result()
    for wait in [0.3, 2.5, 2.5, 0]:  # Shards return to a node that has been back for 2 s.
        before, faults.seats = faults.seats, faults.c.healthy()
        if not faults.seats or (faults.seats == before and wait != 0.3):
            break
        time.sleep(wait)
    # The operator comes late, and sometimes only after the next faults.
    if faults.c.is_order_due and faults.seats and rng.random() < 0.7:
        time.sleep(rng.uniform(0, 2))
        faults.c.release_restart()
    faults.c.note("round", faults=dealt, since=start)
    print(f"{(now() - start) / 1e9:5.1f} s", *[f"{name}({node})" for name, node in dealt], flush=True)
    time.sleep(0.4)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--faults", default=",".join(FAULTS), help="'none', or some of: %(default)s")
    parser.add_argument("--at-once", type=int, default=3, help="the most faults in a round")
    parser.add_argument("--rate", type=int, default=600, help="draws a second, for each of two clients")
    parser.add_argument("--mix", default=MIX, help="of the kinds of load in src/load.rs: %(default)s")
    parser.add_argument(
        "--delay", type=int, default=0, help="µs each way for every packet, and up to as much again"
    )
    parser.add_argument(
        "--set", action="append", default=[], help="a line for the cluster file, such as mtu=576"
    )
    parser.add_argument("--prove", action="store_true", help="then corrupt a record for each check")
    parser.add_argument(
        "--strict", action="store_true", help="fail on what is expected but not promised, too"
    )
    parser.add_argument("--keep", action="store_true", help="keep the records of a run that passed")
    parser.add_argument("--upgrade-from", help="this folder's program, built on 0.7.0, for the first third")
    parser.add_argument("--lab", help="this folder's program, if it is built already")
    args = parser.parse_args()
    if args.lab:
        os.environ["WITNESS_PROGRAM"] = args.lab
    names = [name for name in args.faults.split(",") if name != "none"]
    if unknown := {*names} - {*FAULTS}:
        parser.error(f"no such fault: {unknown}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with Cluster(f"seed-{args.seed}", settings=args.set, old_program=args.upgrade_from) as cluster:
        for line in (line for line in args.set if line.startswith("settle_within")):
            cluster.note("settle_within", ms=1000 * int(line.split('"')[1].removesuffix("s")))
        cluster.reboot(*NODES)
        cluster.note("no_history", cranes=None)
        cluster.start(*NODES)
        faults, rng, deck = Faults(cluster), random.Random(args.seed), []
        faults.rate, faults.usual_wire, cluster.mix = args.rate, (args.delay, args.delay), args.mix
        if args.delay:
            cluster.wire(args.delay, args.delay)
        cluster.follow_history()
        for n in range(2):
            cluster.start_client(f"client-{n}", args.seed * 2 + n, args.rate)
        end = time.monotonic() + args.seconds
        time.sleep(20 if args.prove else 2)
        while names and faults.seats and time.monotonic() < end:
            one_round(faults, rng, deck, names, args.at_once)
            if args.upgrade_from and time.monotonic() > end - args.seconds * 2 / 3:
                args.upgrade_from = faults._upgrade(rng)
        time.sleep(max(0.5, end - time.monotonic()))
        cluster.conclude()
    print("records:", cluster.dir, flush=True)
    os.nice(19)
    held = judge.main(cluster.dir, args.prove, args.strict)
    shutil.rmtree(cluster.dir if held and not args.keep else cluster.dir / "data")
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
