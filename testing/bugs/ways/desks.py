"""Three nodes of lab.rs, on the rig of ../recovery. LAB may name the program."""

import os
import subprocess as sp
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "testing/bugs/recovery"))
import rig
from rig import CONTROL, need, word

__all__ = ["CONTROL", "ask", "main", "need", "part", "plan", "start", "time", "word"]


def main(has_bug):
    if "LAB" not in os.environ:
        os.environ["LAB"] = sp.check_output(["testing/bugs/build", "ways"], text=True).strip()
    rig.main(has_bug)


def start(desks, cranes=3):
    entries = f"""
[[actors]]
type = "crane"
count = {cranes}
equipment = true

[[actors]]
type = "boss"
count = 6
equipment = true

[[actors]]
type = "desk"
count = {desks}

[[set]]
name = "crowd"
members = ["desk"]
"""
    site = rig.Site(os.environ["LAB"], entries=entries).up(0, 1, 2)
    need(site.healthy(), "not healthy")
    time.sleep(1)
    return site


def part(kind, count=1, priority="bulk", within_ms=20000, **more):
    return {"kind": kind, "count": count, "priority": priority, "within_ms": within_ms, **more}


def plan(*parts, to="desk/0", kind="plan", priority="control", within_ms=2000):
    return {"to": to, "kind": kind, "message": {"parts": parts}, "priority": priority, "within_ms": within_ms}


def ask(site, desk, kind="desk"):
    lines = site.send({"ask": f"{kind}/{desk}", "kind": "dump", "within_ms": 3000})
    return next((it["answer"]["message"] for it in lines if "answer" in it), None) or word(lines[0])
