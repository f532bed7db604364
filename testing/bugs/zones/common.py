"""The rig of ../turns, and what the scripts here add to it."""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "turns"))
from rig import *

# A shard that has moved tells every connected client so for some seconds.
NEWS_LASTS = 12


def flag(name):
    return "--" + name in sys.argv


def replace(c, old, new):
    """As docs/operations.md says: `replace`, stop the old node, mark it `retired`, and SIGHUP."""
    done = c.run("replace", f"n{old}", "--with", f"n{new}")
    need(done.returncode == 0, done.stdout + done.stderr)
    retire(c, old)


def retire(c, n):
    node = c.nodes.pop(n)
    node.terminate(), node.wait()
    c.edit("cluster.toml", f'name = "n{n}"\n', f'name = "n{n}"\nretired = true\n')
    for node in c.nodes.values():
        node.send_signal(signal.SIGHUP)
    sleep(1)


def brief(done, most=200):
    return f"exit {done.returncode}: " + " ".join((done.stdout + done.stderr).split())[:most]
