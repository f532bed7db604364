#!/usr/bin/env python3
"""A machine that `apply --full-stop` adds gets no default stop, and drives though nobody has resumed it.

--unfinished  a plain `apply` adds it, and dies after its first version. A full stop for a zone's name follows at once.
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
    elif "--unfinished" in sys.argv:
        command = c.spawn(["apply"], stdout=subprocess.DEVNULL)
        wait_for("first version", lambda: "version=2" in c.read("n0.log"))
        command.kill()
        c.edit("cluster.toml", '"main"', '"west"')
    if not CONTROL and "--edit" not in sys.argv:
        say(must(c, "apply", "--full-stop"))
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
