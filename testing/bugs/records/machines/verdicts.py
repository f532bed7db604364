"""What the rounds of the list `changes` share: their arguments, and how a record is judged and then corrupted."""

import argparse
import copy
import os
import sys
from collections import Counter
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "turns"))
import rig


def failures(checks, record):
    return Counter(name for name, holds, *_ in checks(record) if not holds)


def judge(one_round, checks, changes, args):
    """`checks` yields a name, whether it holds, and the evidence. Each of `changes` must fail the check of its name."""
    record = one_round(args)
    cases, failed = Counter(it[0] for it in checks(record)), failures(checks, record)
    print(f"{cases.total()} cases of this round; {dict(cases)}")
    for name, count in failed.items():
        print(f"FAILED {name}: {count} of {cases[name]}")
        print(*[it[2:] for it in checks(record) if it[0] == name and not it[1]][:3], sep="\n")
    unnoticed = []
    for name, change in changes.items() if args.prove else []:
        change(changed := copy.deepcopy(record))
        if failures(checks, changed)[name] <= failed[name]:
            unnoticed.append(name)
            print(f"FAILED unnoticed_{name}: 1 of 1")
    args.prove and print("corrupted for:", *changes)
    return failed or unnoticed


def main(description, one_round, checks, changes):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--prove", action="store_true", help="then corrupt the record for each check")
    parser.add_argument("--lab", help="this folder's program, if it is built already")
    args = parser.parse_args()
    if args.lab:
        os.environ["TURNS_LAB"] = os.path.abspath(args.lab)
    rig.main(partial(judge, one_round, checks, changes, args), "machines")
