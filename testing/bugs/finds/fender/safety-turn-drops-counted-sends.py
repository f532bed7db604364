#!/usr/bin/env python3
"""A turn sends thousands of messages to an account. Once that is `Delivered`, the actor gets a safety `ping`, which is no stop,
and whose handler sends that account one *control* message. Nothing may be superseded. `--control` has 1,000 sends."""

import collections
import glob

from common import *


def order(**more):
    return (
        dict(
            how="one",
            kind="op",
            to=["account/0"],
            priority="control",
            within=9000,
            release=0,
            key=0,
            then=[],
            size=0,
            fails=0,
            back=0,
            spend=0,
            limited=False,
        )
        | more
    )


def test():
    os.environ["WITNESS_PROCESS"] = "9"
    c = Cluster(
        '[[actors]]\ntype = "crane"\ncount = 2\nequipment = true\n[[actors]]\ntype = "account"\ncount = 2\n',
        start=False,
    )
    os.mkdir(c.dir + "/records")
    for n in range(3):
        c.start(n, env=os.environ | dict(WITNESS_PROCESS=str(n + 1)))
    c.healthy()
    b, count = Button(c), 1000 if CONTROL else option("--fans", 6000)
    for _ in range(4):
        first = b.send("crane/0", "op", {"kind": "op", "then": [order()] * count}, "control", 9000)
        second = b.send("crane/0", "ping", {"kind": "ping", "then": [order()]}, "safety", 2000)
        say(first, second)
        sleep(2)
    all = [json.loads(it) for name in glob.glob(c.dir + "/records/*") for it in open(name)]
    ends = collections.Counter(
        {it["ticket"]: (it["outcome"], it["why"]) for it in all if it["is"] == "report"}.values()
    )
    say(ends)
    return ends["missed", "superseded"]


main(test, "record")
