#!/usr/bin/env python3
"""`inspect`, `check`, `explain` and `status` exit with 0, and say nothing, when their output cannot be written.

Their output goes to /dev/full, which answers as a full disk does. `history` and `send` are run too, for comparison.
  --control   it goes to a file
"""

from common import *


def test():
    c = Cluster(rigs(1))
    Button(c).send("rig/0", "plain", {"then": "fail"}, "control", 1000)
    path, silent = c.dir + "/out" if CONTROL else "/dev/full", []
    for command in (
        "inspect rig/0 --json",
        "check",
        "explain --json",
        "status --json",
        "history --json",
        "send rig/0 plain {} --within 1s",
    ):
        with open(path, "w") as out:
            done = subprocess.run(
                [c.binary, *command.split()],
                cwd=c.dir,
                stdout=out,
                stderr=subprocess.PIPE,
                text=True,
                timeout=60,
            )
        say(
            f"{command}: exit {done.returncode}, {os.path.getsize(path)} bytes", " ".join(done.stderr.split())
        )
        if done.returncode == 0 and not os.path.getsize(path):
            silent.append(command)
    return silent


main(test)
