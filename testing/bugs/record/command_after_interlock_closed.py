#!/usr/bin/env python3
"""A hoist is handed a command two seconds after the interlock that permitted it has closed. The command has a release,
so it waits in the gateway, where nothing withdraws it. With --control the gateway is cut off meanwhile, so the same
command waits in the node instead, and is withdrawn. With --local the interlock is on one actor, and not shared."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "witness"))
from contextlib import nullcontext

import judge
from cluster import NODES, between, order
from scripted import CONTROL, give_up, sent, show

LOCAL = "--local" in sys.argv
RULES = f"""[[synchronizer]]
name = "under-crane"
scope = ["crane"]
interlock = [{{ message = "slot", after = "enter", until = "leave", shared = {str(not LOCAL).lower()} }}]
"""


def held_command(c):
    c.start_client("gate-a")
    c.attach("gate-a", 1)
    time.sleep(1)
    lower = order(["hoist/1"], "command", priority="control", release=2500, within=4000)
    with c.cut(between(["gate-a"], NODES)) if CONTROL else nullcontext():
        c.send("probe-a", "planner", to=["crane/1"], kind="slot", priority="control", then=[lower])
        time.sleep(0.3)
        c.send("probe-a", "carrier", to=["crane/1" if LOCAL else "crane/2"], kind="enter", priority="control")
        time.sleep(0.5)
    time.sleep(4)
    (closing,), (command,) = sent(c, "carrier"), sent(c, "crane/1")
    closed = (
        closing.reports[-1]
        if closing.reports[-1].outcome == "delivered"
        else give_up("the interlock did not close")
    )
    handed = [g for g in judge.load(c.dir)["signal"] if g.what == "command"]
    print("the crane was told:", *[(r.outcome, r.why) for r in command.reports])
    for g in handed:
        print(
            f"the hoist was handed the command {(g.at - closed.at) / 1e9:.2f} s after `enter` was reported delivered"
        )
    return handed


show(held_command, rules=RULES)
