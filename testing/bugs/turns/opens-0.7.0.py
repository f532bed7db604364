#!/usr/bin/env python3
"""The stops that 0.7.0 has left in from-0.7.0/ must stand under their holders, also at machines that are added later.

In each set, buttons 7 and 8 were pressed. Where a rule pairs them, button 7 has resumed since.
With --write, and 0.7.0's lab in TURNS_LAB, it makes that cluster.
"""

from rig import *

ARCHIVE = f"{HERE}/from-0.7.0/buttons.tar.xz"
# Each has one rig, and gains another.
PAIRED_BY = {"quay": "@sender", "yard": "zone", "berth": "@target"}
RULES = TRIP + "".join(
    f'[[synchronizer]]\nname = "{name}"\nscope = ["{name}"]\n'
    f'interlock = {{ message = "drive", after = "stop", until = "resume", paired_by = "{by}" }}\n'
    for name, by in PAIRED_BY.items()
)
MEMBERS = "".join(rigs(1, f'sets = ["{name}"]') for name in PAIRED_BY)


def fields(number, set):
    """The latch has a flag for each `zone`. So only in the yard would it hold a machine for the second button."""
    return {"zone": f"b{number}" if set == "yard" else ""}


def press(cluster, number, set, kind):
    button = Button(cluster, key=f"keys/button-{number}.key")
    button.until_delivered(set, kind, fields(number, set), how="broadcast", within=2000)
    sleep(0.3)


def write():
    cluster = Cluster(MEMBERS + MOTORS, RULES, start=False)
    cluster.boot(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.healthy()
    for n in 7, 8:
        cluster.key(f"button-{n}", *"--priority safety --target rig --kind stop --kind resume".split())

    def send(number, set, kind):
        terms = "--broadcast --priority safety --within 2s".split()
        text = json.dumps(fields(number, set))
        cluster.run("send", "--key", f"keys/button-{number}.key", set, kind, text, *terms, check=True)

    for set in PAIRED_BY:
        for n in 7, 8:
            send(n, set, "stop")
    for set in "quay", "yard":
        send(7, set, "resume")
    cluster.down()
    cluster.pack(ARCHIVE)


def movers(operator, gateways):
    """No rule names the handler, and a resume has cleared the latch."""
    began = now()
    for n in range(len(gateways)):
        operator.send(f"rig/{n}", "plain", {"then": "drive 2000"}, "control", 2000)
    sleep(0.5)
    return {n for n, gateway in enumerate(gateways) if "drive" in gateway.since(began)}


def test():
    if "--write" in sys.argv:
        return write()
    cluster = Cluster.unpack(ARCHIVE)
    cluster.start(0, 1, 2)
    cluster.healthy()
    cluster.release()
    cluster.write("new.toml", cluster.run("layout", check=True).stdout + "\n" + MEMBERS + MOTORS)
    cluster.run("apply", "-c", "new.toml", check=True)
    cluster.write("cluster.toml", cluster.read("new.toml"))
    operator, gateways = Button(cluster), [Gateway(cluster, f"motor/{n}") for n in range(6)]
    for set in PAIRED_BY:
        press(cluster, 7, set, "resume")
    say(cluster.run("stops").stdout)
    if moved := movers(operator, gateways):
        return say(f"{moved} drive while button 8 is pressed") or True
    rows = json.loads(cluster.run("stops", "--json").stdout)["stops"]
    if len({actor for row in rows if row["from"] == "key button-8" for actor in row["actors"]}) < 6:
        return say("some machine lacks button 8's stop") or True
    for set in PAIRED_BY:
        press(cluster, 8, set, "resume")
        # Where a field pairs them, a new machine's default stop has a holder of its own.
        operator.until_delivered(set, "resume", how="broadcast", within=2000)
    wait_for("move of all", lambda: len(movers(operator, gateways)) == 6, 40)
    return False


main(test)
