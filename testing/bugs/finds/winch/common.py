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


KEY = ["--key", "keys/cluster.key"]
rule = lambda name, message: (
    f'[[synchronizer]]\nname = "{name}"\nscope = ["rig"]\n[[synchronizer.requires]]\nmessage = "{message}"\nafter = "beat"\n'
)


def show(c, *args, lines=14):
    done = c.run(*args)
    text = (done.stdout + done.stderr).strip().splitlines()
    say("$", *args, f"-> {done.returncode}\n    " + "\n    ".join(it[:260] for it in text[:lines]))
    return done


def accept_loss(c, lost, new=(), *more):
    """applying.md, "When half of the nodes are gone", steps 1 to 3."""
    text, rules = must(c, "layout", *KEY), must(c, "layout", "--rules", *KEY)
    for n in lost:
        text = text.replace(f'name = "n{n}"\n', f'name = "n{n}"\nretired = true\n')
    c.write("cluster.toml", text)
    c.write("rules.toml", rules)
    for n in new:
        c.append_node(n)
    return show(c, "apply", "--accept-loss", *KEY, *more)


def take_back(c, *ns):
    c.write("cluster.toml", must(c, "layout", *KEY))
    for n in ns:
        c.edit("cluster.toml", f'name = "n{n}"\nretired = true\n', f'name = "n{n}"\n')
    return show(c, "apply", *KEY)
