"""What these scripts share. They run from the root of a checkout, on its rig."""

import json
import os
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *


def must(c, *args):
    done = c.run(*args)
    need(done.returncode == 0, f"{args}: {done.stdout}{done.stderr}")
    return done.stdout


def apply(c, add="", rules=None):
    """As docs/applying.md says: print the files, edit them, apply them, and keep them."""
    text, old = must(c, "layout"), must(c, "layout", "--rules")
    c.write("new.toml", text + "\n" + add)
    c.write("rules.toml", old if rules is None else rules)
    said = must(c, "apply", "-c", "new.toml")
    c.write("cluster.toml", c.read("new.toml"))
    return said


def ask(c, actor):
    """The actor's answer to `where` through a new client, or None."""
    done = c.run("send", actor, "where", "--ask", "--priority", "control", "--within", "2s")
    answers = [json.loads(line).get("answer") for line in done.stdout.splitlines()]
    return next((it["message"] for it in answers if it), None)
