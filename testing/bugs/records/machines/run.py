#!/usr/bin/env python3
"""Stops, drives and restarts machines at random, and exits with 1 if one moved when it must not.

    stops      Every stop brakes, and nothing older follows it.
    restarts   No machine restarts by itself.
    buttons    A zone is stopped while any of its stops stands.

Each profile has more of what tries its rule. All checks judge every round.
"""

import argparse
import json
import os
import sys
import threading
from functools import partial
from pathlib import Path
from tempfile import mkdtemp

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[2] / "turns"))
import people
import rig
from check import Judge
from faults import RESTARTS, SINGLE, Faults, upset_gateway
from prove import prove
from rig import now, sleep
from world import CARRIERS, HOLDERS, NODES, OWNERS, PAIRINGS, ZONES, World

# The faults of each profile, and the most seconds between two.
PROFILES = {
    "stops": ([*SINGLE, "blackout"], 8),
    "restarts": (RESTARTS, 2),
    "buttons": ([*SINGLE, "blackout"], 8),
}


def start_people(world: World) -> None:
    steps = [people.drive, people.cross, people.operate, people.resume_one, people.list_stops]
    steps += [people.stop_one] * (world.profile != "buttons")
    steps += map(people.Holder, HOLDERS if world.profile == "buttons" else HOLDERS[::3])
    # Under a key, one holder's stops of two sets close the same cell of the rule.
    steps += [people.TerminalButton()] * (world.profile == "buttons" and world.record["pairing"] != "key")
    count = 4 if world.profile == "stops" else 1
    steps += [partial(upset_gateway, endpoints=[*OWNERS][n::count]) for n in range(count)]
    for step in steps:
        world.keep_doing(partial(step, world))


def one_round(args: argparse.Namespace) -> bool:
    world = World(args.profile, args.pairing, args.seed)
    record, faults = world.record, Faults(world)
    threading.excepthook = lambda it: record["troubles"].append(["load_failed", repr(it.exc_value)])
    world.cluster.start(*range(6))
    world.ready()
    world.start_clients()
    for carrier in CARRIERS:
        world.post(carrier, "cross", zone=ZONES[carrier])
    world.prove_all_move("at the first start")
    start_people(world)
    (usual, gap), end, deck = PROFILES[args.profile], now() + args.seconds, []
    gap = args.gap or gap
    names = [it for it in args.faults.split(",") if it != "none"] if args.faults else usual
    while sleep(world.rng.uniform(gap / 4, gap)) or now() < end:
        if deck := deck or world.rng.sample(names, len(names)):
            faults.strike(deck.pop(), world.rng.choice([*NODES]))
    world.is_over.set()
    for thread in world.threads:
        thread.join()
    world.prove_all_move("at the end")
    record["end"] = now()
    world.end_clients()
    judge = Judge(record)
    if judge.failed or args.keep:
        kept = Path(mkdtemp(prefix="machines-", dir="/dev/shm"))
        (kept / "record.json").write_text(json.dumps(record))
        for log in Path(world.cluster.dir).glob("*.log"):
            (kept / log.name).write_bytes(log.read_bytes())
        print("record:", kept / "record.json")
    return judge.report() | (args.prove and not prove(record))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("--pairing", choices=PAIRINGS, default="field", help="how the rules pair stops")
    parser.add_argument("--faults", help=f"'none', or some of {','.join(SINGLE + RESTARTS)}")
    parser.add_argument("--gap", type=float, help="the most seconds between two faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--prove", action="store_true", help="then corrupt the record for each check")
    parser.add_argument("--keep", action="store_true", help="keep the record of a round that passed")
    parser.add_argument("--lab", help="this folder's program, if it is built already")
    arguments = parser.parse_args()
    if arguments.lab:
        os.environ["TURNS_LAB"] = os.path.abspath(arguments.lab)
    rig.main(partial(one_round, arguments), "machines")
