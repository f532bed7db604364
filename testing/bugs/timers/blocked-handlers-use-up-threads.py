#!/usr/bin/env python3
"""A handler that blocks, broadcast to more actors than a node may have threads, ends that node, and then its successor.

Each node may have 64 tasks. The limit does not bind root, so each runs as an unused user of its own; start this as root.
One broadcast, with a minute to go, has 100 actors wait for 5 s each. Then a stop goes to an actor that had no part in it.
  --control   the broadcast goes to 4 of them
"""

from rig import *

TASKS, COUNT = 64, 4 if CONTROL else 100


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


def test():
    members = ", ".join(f'"rig/{n}"' for n in range(COUNT))
    c = Limited(rigs(101, 'node = "n0"') + MOTORS + f'[[set]]\nname = "yard"\nmembers = [{members}]\n')
    b, button = Button(c), Button(c)
    button.must("rig/100", "stop", within=1000)
    say("threads at rest:", most := threads(c))
    need(max(most) < TASKS - 25, "the limit is too low for this machine")
    b.post("yard", "plain", {"then": "spend 5000"}, "control", 60000, "broadcast")
    began, seen = now(), set()
    while now() < began + 15:
        most = list(map(max, most, threads(c)))
        for name in ended(c).keys() - seen:
            seen.add(name)
            say(f"{name} has ended with {ended(c)[name]}, {now() - began:.2f} s after the send")
        sleep(0.01)
    say("most threads:", most)
    say("a stop to rig/100:", button.send("rig/100", "stop", within=1000))
    for text in logged(c, "ERROR")[:4]:
        say(text)
    return ended(c)


main(test)
