#!/usr/bin/env python3
"""cut-starts.py CHANGE CALL FIRST LAST: the first start after CHANGE (upgrade, append or release) is killed on every
node at the Nth CALL of a thread, for each N. The next start must have all data. Needs strace, and OLD or NEXT."""

from moves import *

CHANGE, CALL, FIRST, LAST = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])


def test():
    c = Cluster(rigs(3) + MOTORS + changing("quay", '"rig/0"'), TRIP, ("main",) * 3, start=False)
    c.binary = os.environ["OLD"] if CHANGE == "upgrade" else lab()
    for n in range(3):
        c.start(n)
    c.healthy()
    b = Button(c)
    for i in range(12):
        b.until_delivered(f"rig/{i % 3}", "slow", {"then": f"grow {1 << 20}"}, "control", 3000)
    for n in range(3):
        b.do(f"rig/{n}", "count a")
        b.must(f"rig/{n}", "stop", within=1000)
    b.proc.kill()
    c.kill(0, 1, 2)
    subprocess.run(["mv", "data", "before"], cwd=c.dir, check=True)
    c.binary = os.environ["NEXT"] if CHANGE == "release" else lab()
    if CHANGE == "append":
        with open(c.dir + "/cluster.toml", "a") as file:
            file.write('[[actors]]\ntype = "cart"\ncount = 2\nequipment = true\n')
    for when in range(FIRST, LAST + 1):
        subprocess.run("rm -rf data n?.log; cp -a before data", shell=True, cwd=c.dir, check=True)
        inject = f"inject={CALL}:signal=KILL:when={when}"
        strace = ["strace", "-DD", "-f", "-o", "/dev/null", "-e", f"trace={CALL}", "-e", inject]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        c.nodes = {n: c.spawn(["node", f"n{n}"], strace, **quiet) for n in range(3)}
        end = now() + 2
        while now() < end and any(it.poll() is None for it in c.nodes.values()):
            sleep(0.02)
        died = sum(it.poll() is not None for it in c.nodes.values())
        c.kill(0, 1, 2)
        sleep(0.2)
        for n in range(3):
            c.start(n)
        try:
            c.healthy(10)
            b = Button(c)
            seen = [b.where(f"rig/{n}") for n in range(3)]
            b.proc.kill()
            need(all(it["stopped"] and it["counts"] == {"a": 1} for it in seen), f"lost: {seen}")
            need(not any(w in open(f"{c.dir}/n0.log").read() for w in ("damaged", "blank")), "damage")
        except CannotRun as why:
            say(
                "FAIL",
                CHANGE,
                CALL,
                when,
                why,
                open(f"{c.dir}/n0.log").read()[-700:],
                c.run("status").stdout[:500],
            )
            return True
        c.kill(0, 1, 2)
        if not died:
            break
    say(CHANGE, CALL, "held up to", when)


main(test)
