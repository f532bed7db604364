#!/usr/bin/env python3
"""The files are edited in the same stop as the upgrade from 0.6.0. That changes nothing until `apply --full-stop`,
which must then mean what it means at any other time.

Each case starts from a cluster that 0.6.0 has left in from-0.6.0/. Arguments choose cases by name.
With --control no file is edited, and nothing may stop. With --write, and 0.6.0's lab in TURNS_LAB, it makes those clusters.
"""

from rig import *

CARTS = (rigs(1) + MOTORS).replace("rig", "cart").replace("motor", "wheel")
LANE = """[[synchronizer]]
name = "lane"
scope = ["all"]
interlock = { message = "enter", after = "enter", until = "exit", at_most = 1, key = "zone", shared = true, kept_by = "rig/0" }
separation = { message = "enter", after = "enter", at_least = "100ms", key = "zone", shared = true, kept_by = "rig/0" }
"""


def trips(name, scope, *pairs):
    default = lambda stop: ", default = { on = true }" * (stop == "brake")
    each = ", ".join(
        f'{{ message = "{stop}", resume = "{resume}"{default(stop)} }}' for stop, resume in pairs
    )
    return f'[[synchronizer]]\nname = "{name}"\nscope = {scope.split()}\ntrips = [{each}]\n'


BOTH = ("stop", "resume"), ("brake", "release")


def fixed(name, *members):
    return f'[[set]]\nname = "{name}"\nmembers = {[f"rig/{n}" for n in members]}\n'


def tell(button, set, *kinds):
    for kind in kinds:
        fields = {"on": kind == "brake"} if kind in BOTH[1] else None
        button.until_delivered(set, kind, fields, how="broadcast", within=1000)
        sleep(0.5)


def write_sets():
    sets = fixed("stopped", 0) + fixed("resumed", 1) + fixed("braked", 2) + fixed("mixed", 0, 6)
    cluster = Cluster(rigs(7) + MOTORS + sets)
    button = Button(cluster)
    tell(button, "stopped", "stop")
    tell(button, "resumed", "stop", "resume")
    tell(button, "braked", "brake")
    return cluster


def write_trips():
    cluster = Cluster(
        rigs(2) + MOTORS + changing("z", "", more='kept_by = ["rig/0"]'), trips("all", "rig", *BOTH)
    )
    tell(Button(cluster), "z", "resume", "release", "stop", "release")
    return cluster


def write_resumes():
    rules = TRIP + trips("carts", "cart", ("stop", "proceed"))
    cluster = Cluster(rigs(3) + MOTORS + CARTS + changing("z", '"rig/0"', '"rig", "cart"'), rules)
    button = Button(cluster)
    tell(button, "z", "resume", "resume")
    button.joins("rig/1", "join z")
    return cluster


def write_lane():
    cluster = Cluster(rigs(1, 'zone = "a"') + rigs(1, 'zone = "b"') + fixed("all", 0, 1), LANE, "aaaaabbb")
    button = Button(cluster)
    for kind in "enter", "exit":
        button.must("rig/0", kind, {"zone": "k"}, "control", 3000)
    return cluster


def archive(name):
    return f"{HERE}/from-0.6.0/{name}.tar.xz"


def write():
    for make in write_sets, write_trips, write_resumes, write_lane:
        cluster = make()
        sleep(1)
        cluster.down()
        cluster.pack(archive(make.__name__.removeprefix("write_")))
        cluster.close()


def unpack(name, nodes=3):
    cluster = Cluster.unpack(archive(name))
    cluster.boot(*range(nodes))
    return cluster


def upgrade(name, file=None, *edits, movers=()):
    cluster = unpack(name)
    cluster.write("old.toml", cluster.read("cluster.toml"))
    movers = [f"rig/{n}" for n in movers]
    for old, new in () if CONTROL else edits:
        cluster.edit(file, old, new)
    cluster.start(0, 1, 2)
    cluster.healthy()
    if not CONTROL:
        in_force = cluster.run("layout", *["--rules"] * (file == "rules.toml"), check=True).stdout
        need(edits[0][1] not in in_force, "the edit is in force with no `apply`")
        if movers:
            cluster.run("park", *movers, "-c", "old.toml", check=True)
        cluster.run("apply", "--full-stop", check=True)
        cluster.down()
        cluster.start(0, 1, 2)
    wait_for("leaders", lambda: (said := cluster.status()) and all(it["leader"] for it in said["shards"]), 40)
    cluster.release()
    button = Button(cluster)
    if movers and not CONTROL:
        cluster.run("unpark", *movers, check=True)
        # Only these are in no set that is stopped.
        for rig in {"rig/1", "rig/4"} & set(movers):
            button.until_delivered(rig, "resume", within=1000)
    return cluster, button


def only_these_drive(cluster, button, free, held):
    gateways = {n: Gateway(cluster, f"motor/{n}") for n in held + free}

    def all_drive():
        for n in gateways:
            button.until_delivered(f"rig/{n}", "plain", {"then": "drive 2000"}, "control", 2000)
        sleep(1)
        return all("drive" in gateways[n].since(0) for n in free + held * CONTROL)

    wait_for("move of the machines that nothing has stopped", all_drive, 40)
    if not CONTROL:  # A parking holds it anyway, so only `stops` shows that it is under its set's stop.
        wait_for("stop of the new member", lambda: f"rig/{held[0]}" in cluster.run("stops").stdout, 40)
    return CONTROL or not any("drive" in gateways[n].since(0) for n in held)


def added():
    """Actors that were in the file before are added to sets. No old member stops, though another one is stopped."""
    edits = [
        (fixed(name, n), fixed(name, n, n + 3)) for n, name in enumerate(["stopped", "resumed", "braked"])
    ]
    return only_these_drive(*upgrade("sets", "cluster.toml", *edits, movers=range(3, 6)), [1, 4, 6], [3, 5])


def replaced():
    edits = [(fixed(name, n), fixed(name, n + 3)) for n, name in enumerate(["stopped", "resumed", "braked"])]
    return only_these_drive(*upgrade("sets", "cluster.toml", *edits, movers=range(6)), [1, 4, 6], [3, 5])


def moved():
    """The set has had a stop and then another trip's resume, which the edit gives to one rig's stop."""
    split = trips("all", "rig/0", *BOTH) + trips("moved", "rig/1", ("stop", "release"), BOTH[1])
    _, button = upgrade("trips", "rules.toml", (trips("all", "rig", *BOTH), split))
    button.until_delivered("rig/1", "plain", None, "control", 2000)
    button.joins("rig/1", "join z")
    return bool(button.where("rig/1")["stopped"])


def unmoved():
    """The set has had the rigs' resume and not the carts'. The edit is of no trip, so no rig stops."""
    _, button = upgrade("resumes", "rules.toml", (TRIP, 'stops = ["urgent"]\n' + TRIP))
    button.until_delivered("rig/2", "plain", None, "control", 2000)
    button.joins("rig/2", "join z")
    sleep(1)
    return not any(button.where(f"rig/{n}")["stopped"] for n in range(3))


def shared():
    """Zone b stays down after the full stop. An edit that leaves the shared rules alone must not make zone a wait for it."""
    cluster = unpack("lane", 8)
    if not CONTROL:
        cluster.write("rules.toml", 'requires = { message = "slow", after = "beat" }\n', "a")
        cluster.start(*range(8))
        wait_for("full stop", lambda: cluster.run("apply", "--full-stop").returncode == 0, 60)
        cluster.down()
    cluster.start(*range(5))
    button, end = Button(cluster), now() + 40
    for kind in "enter", "exit":
        while button.send("rig/0", kind, {"zone": "k"}, "control", 2000)[-1].get("outcome") != "delivered":
            cluster.run("release", "lane/interlock")
            if now() > end:
                return False
    return True


def test():
    if "--write" in sys.argv:
        return write()
    cases, has_failed = [added, replaced, moved, unmoved, shared], False
    for case in [it for it in cases if it.__name__ in sys.argv] or cases:
        is_right = case()
        say(case.__name__, "is right" if is_right else "is WRONG")
        has_failed |= not is_right
        CLUSTERS[-1].close()
    return has_failed


main(test)
