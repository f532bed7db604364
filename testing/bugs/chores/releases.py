#!/usr/bin/env python3
"""releases.py SEED: rolls NEXT out by the manual. After each step one node dies for a while, or is drained. Stops must
be delivered while it is away, and the next step waits for `status`."""

import random

from moves import *

R = random.Random(int(sys.argv[1]))


def test():
    count = R.choice([4, 4, 5, 6])
    c = Cluster(rigs(count) + MOTORS, TRIP, ("main",) * count, '[settings]\nreplace_after = "3s"\n')
    b, binaries, done = Button(c), dict.fromkeys(range(count), c.binary), []

    def start(n):
        c.binary = binaries[n]
        c.start(n)

    def probe(when):
        lines = [b.post(f"rig/{n}", "urgent", within=1000) for n in range(count)]
        lines += [b.post(f"rig/{n}", "plain", {"then": "count a"}, "control", 1000) for n in range(count)]
        b.sync()
        if failed := [b.out[it][-1] for it in lines if b.out[it][-1]["outcome"] != "delivered"]:
            say("FAIL", sys.argv[1], count, done, when, failed, c.run("status").stdout[:1200])
        return failed

    for n in R.sample(range(count), count):
        c.nodes[n].terminate()
        c.nodes[n].wait()
        sleep(R.choice([0, 0, 4.5]))
        if probe("during the restart"):
            return True
        binaries[n] = os.environ["NEXT"]
        start(n)
        c.healthy()
        sleep(3)
        c.healthy()
        dead, how = R.randrange(count), R.choice(["kill", "kill", "long", "wipe", "drain"])
        done.append((n, how, dead))
        if how == "drain" and (ran := c.run("drain", f"n{dead}", "--timeout", "6")).returncode:
            say("drain failed", done, ran.stderr)
        c.kill(dead)
        sleep(4.5 if how == "long" else 0.5)
        if probe("with one dead"):
            return True
        if how == "wipe":
            shutil.rmtree(f"{c.dir}/data/n{dead}")
        start(dead)
        c.healthy()
        if how == "drain" and (ran := c.run("undrain", f"n{dead}", "--timeout", "8")).returncode:
            say("undrain failed", done, ran.stderr)
        sleep(3)
        if "_program" in (said := c.run("status").stdout):
            say("trouble", done, [it for it in said.splitlines() if "_program" in it][:2])


main(test)
