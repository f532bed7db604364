#!/usr/bin/env python3
"""The forked child of a Python program with an `Endpoint` sometimes hangs for ever as it exits, though it never uses the
package. --control has a client but no endpoint."""

import sys

sys.dont_write_bytecode = True
from lib import *

PARENT = r"""
import os, sys, time, tidegate
client = tidegate.connect("cluster.toml", "keys/operator.key")
hoist = client.attach("hoist/0") if len(sys.argv) == 1 else None
hung = 0
for forks in range(1, 401):
    for _ in range(300):
        client.send("crane/1", "locked", {"container": "A"}, tidegate.Terms("control", within_ms=500))
    if (child := os.fork()) == 0:
        sys.exit(0)
    began = time.time()
    while os.waitpid(child, os.WNOHANG) == (0, 0):
        if time.time() - began > 5:
            hung += 1
            os.kill(child, 9)
            os.waitpid(child, 0)
            break
        time.sleep(0.01)
    if hung >= 3:
        break
print(hung, "of", forks, "children hung")
"""


def has_bug():
    package()
    with Site() as site:
        site.up()
        said = subprocess.run(
            [sys.executable, "-c", PARENT] + ["no-endpoint"] * CONTROL,
            cwd=site.dir,
            stdout=PIPE,
            text=True,
            check=True,
            timeout=200,
        ).stdout
        print(said)
        return not said.startswith("0 ")


main(has_bug)
