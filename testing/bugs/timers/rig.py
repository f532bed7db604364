"""The rig of ../turns, with the node binary of lab/ in this folder."""

import importlib.util
import os
import sys

sys.dont_write_bytecode = True
_here = os.path.dirname(os.path.abspath(__file__))
_spec = importlib.util.spec_from_file_location("turns_rig", os.path.join(_here, "..", "turns", "rig.py"))
_turns = sys.modules["turns_rig"] = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(_turns)
_turns.HERE = _here
if "TURNS_RIG_INSIDE" not in os.environ:
    os.environ.pop("TURNS_LAB", None)
from turns_rig import *


def times(notes, tag):
    """When, in ms, each of these notes or safety turns was made."""
    return [at for text, at in notes if text == tag]


def reports(state):
    return [text for text, _ in state["notes"] if text.startswith("report ")]


def ended(c):
    """The exit status of each node that has ended."""
    return {f"n{n}": node.returncode for n, node in c.nodes.items() if node.poll() is not None}


def logged(c, *words):
    return [
        f"n{n}: {line.strip()[:220]}"
        for n in c.nodes
        for line in open(f"{c.dir}/n{n}.log")
        if any(it in line for it in words)
    ]


def replace_rules(c, text):
    """The two rolling restarts of docs/synchronizers.md."""

    def roll():
        checked = c.run("check")
        need(checked.returncode == 0, checked.stdout + checked.stderr)
        for n in list(c.nodes):
            c.nodes[n].terminate()
            c.nodes[n].wait()
            c.start(n)
            c.healthy()

    open(c.dir + "/next.toml", "w").write(text)
    c.edit("cluster.toml", 'rules = "rules.toml"', 'rules = "rules.toml"\nnext_rules = "next.toml"')
    roll()
    open(c.dir + "/rules.toml", "w").write(text)
    c.edit("cluster.toml", '\nnext_rules = "next.toml"', "")
    roll()
