#!/usr/bin/env python3
"""Once hung ordinary turns have a node's share of threads, one actor's hung stop bars the stops of all other actors.

Each node may have 96 tasks, so blocked handlers may take 32. The limit does not bind root, so each runs as an unused user
of its own; start this as root. In each of three rounds a broadcast has an ordinary handler hang in 40 actors, and a stop
of one more actor hangs. Sound stops go to a further actor.
  --control   the ordinary handler hangs in 2 actors, which is within the share
  --no-stop   no stop hangs
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("testing/bugs/timers"))
from rig import *

TASKS, COUNT = 96, 2 if CONTROL else 40
ROUNDS = next((int(it) for it in sys.argv[1:] if it.isdigit()), 3)


class Limited(Cluster):
    def start(self, n):
        user, home = 3_000_000 + 4 * os.getpid() + n, f"{self.dir}/home-{n}"
        os.chmod(self.dir, 0o711)
        shutil.copytree(self.dir, home, ignore=shutil.ignore_patterns("home-*", "*.log"))
        shutil.copy(self.binary, home + "/lab")
        subprocess.run(["chown", "-R", f"{user}:{user}", home], check=True)
        log = open(f"{self.dir}/n{n}.log", "a")
        limited = [
            "setpriv",
            f"--reuid={user}",
            f"--regid={user}",
            "--clear-groups",
            "prlimit",
            f"--nproc={TASKS}",
        ]
        self.nodes[n] = subprocess.Popen(
            [*limited, "./lab", "node", f"n{n}"], cwd=home, stdout=log, stderr=log
        )
        self.procs.append(self.nodes[n])


def threads(c):
    return [len(os.listdir(f"/proc/{it.pid}/task")) if it.poll() is None else 0 for it in c.nodes.values()]


def stops(b, seconds):
    began, words = now(), {}
    while now() < began + seconds:
        said = b.send("rig/41", "stop", within=200)[-1]
        word = f"{said['outcome']} {said.get('reason', '')}".strip()
        words[word] = words.get(word, 0) + 1
        sleep(0.1)
    return words


def test():
    members = ", ".join(f'"rig/{n}"' for n in range(COUNT))
    actors = rigs(42, 'node = "n0"')
    c = Limited(actors + MOTORS + f'[[set]]\nname = "yard"\nmembers = [{members}]\n')
    b, button, other = Button(c), Button(c), Button(c)
    button.must("rig/41", "stop", within=1000)
    for n in range(ROUNDS):
        b.post("yard", "plain", {"then": "hang"}, "control", 1000, "broadcast")
        sleep(1.5)
        if "--no-stop" not in sys.argv:
            other.send("rig/40", "stop", {"then": "hang"}, within=200)
        sleep(1)
        say(f"round {n}: threads", threads(c), "| stops:", stops(button, 1))
    last = stops(button, 8)
    say("then:", last, "| ended:", ended(c))
    say(*logged(c, "handler_hung")[-3:])
    return last.get("missed expired", 0) >= 5


main(test)
