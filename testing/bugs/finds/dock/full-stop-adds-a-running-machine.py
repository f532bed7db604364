#!/usr/bin/env python3
"""A machine that `apply --full-stop` adds gets no default stop, and drives though nobody has resumed it.

If the full stop is refused, the operator follows its advice, and runs a plain `apply`.

--unfinished  a plain `apply` adds it, and dies after its first version. A full stop for a zone's name follows at once.
--unstarted   likewise, but it dies after its second version, before the machine has started.
--no-trip     the machine has no trip, so it should be under a machine hold.
--edit        for releases with no `--full-stop`: the file is edited while the nodes are down.
--control     a plain `apply` adds it, before the same restart.
"""

from common import *


def test():
    c = Cluster(rigs(3, 'sets = ["quay"]') + MOTORS, "# None.\n" if "--no-trip" in sys.argv else TRIP)
    sleep(1)
    c.write("cluster.toml", rigs(1, 'sets = ["quay"]') + MOTORS, "a")
    if CONTROL:
        must(c, "apply")
        sleep(3)
    elif "--unfinished" in sys.argv or "--unstarted" in sys.argv:
        command = c.spawn(["apply"], stdout=subprocess.DEVNULL)
        last = 3 if "--unstarted" in sys.argv else 2
        wait_for("version", lambda: f"version={last}" in c.read("n0.log"))
        command.kill()
        c.edit("cluster.toml", '"main"', '"west"')
    if not CONTROL and "--edit" not in sys.argv:
        done = c.run("apply", "--full-stop")
        say(done.stdout, done.stderr)
        if done.returncode != 0:
            need("nothing was changed" in done.stderr, "the full stop failed half way")
            c.write("cluster.toml", c.read("cluster.toml").replace('"west"', '"main"'))
            must(c, "apply")
    c.down()
    c.up()
    c.release()
    gateway, button = Gateway(c, "motor/3"), Button(c)
    sleep(3)
    button.send("rig/3", "plain", {"then": "drive 1000"}, "control", 1000)
    sleep(1)
    say("the new machine got", gateway.since(0), must(c, "stops"))
    return "drive" in gateway.since(0)


main(test)
