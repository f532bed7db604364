"""What these scripts share. They run from the root of a checkout, on its rig."""

import json
import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def ledgers(fans, trace=False, count=2, node="", **mix):
    os.environ["MIX"] = json.dumps(
        dict(
            fans=[fans],
            kinds=["run"],
            planners=["planner/0"],
            cranes=["crane/1"],
            withins=[9000],
            releases=[0],
            keys=["a"],
            unreported=1,
            publishes=1,
        )
        | mix
    )
    c = Cluster(
        f'[[actors]]\ntype = "crane"\ncount = {count}\nequipment = true\n{node}[[actors]]\ntype = "planner"\ncount = 2\n',
        start=False,
    )
    os.mkdir(c.dir + "/stalls")
    os.mkdir(c.dir + "/trace")
    if trace:
        os.environ["TRACE"] = "trace"
    c.start(0, 1, 2)
    c.healthy()
    return c
