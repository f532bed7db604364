#!/usr/bin/env python3
"""The directories, keys and backup that 0.8.0 has left in from-0.8.0/ must open whole, with every stop under its holder.

Arguments choose `upgrade` or `restore`. With --write, and 0.8.0's lab in TURNS_LAB, it makes that cluster.
"""

from rig import *

ARCHIVE = f"{HERE}/from-0.8.0/terminal.tar.xz"
QUAY, YARD, ALONE, PARKED, CLERK, JOINER = (0, 1), 2, 3, 4, 5, 6
ENTRIES = (
    rigs(7) + MOTORS + '[[set]]\nname = "quay"\nmembers = ["rig/0", "rig/1"]\n' + changing("yard", '"rig/2"')
)
RULES = TRIP + "".join(
    f'[[synchronizer]]\nname = "{name}"\nscope = ["{name}"]\n'
    'interlock = { message = "drive", after = "stop", until = "resume", paired_by = "@sender" }\n'
    for name in ("quay", "yard")
)
# Enough for files of records, and for a snapshot.
RECORDS, RECORD_BYTES = 60, 100_000
STOPS = {
    *((f"rig/{n}", "quay", f"key button-{key}") for n in QUAY for key in (7, 8)),
    *((f"rig/{YARD}", "yard", f"key button-{key}") for key in (7, 8)),
    (f"rig/{ALONE}", None, "key button-7"),
}


def buttons(cluster):
    return [Button(cluster, key=f"keys/button-{n}.key") for n in (7, 8)]


def tell(button, set, kind):
    button.until_delivered(set, kind, how="broadcast", within=2000)
    sleep(0.3)


def job(button, number):
    then = {"then": f"count job; publish jobs/done {number}"}
    button.until_delivered(f"rig/{CLERK}", "plain", then, "control", 5000, id=f"job-{number}")


def write():
    cluster = Cluster(ENTRIES, RULES, start=False)
    cluster.boot(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.healthy()
    for n in 7, 8:
        cluster.key(f"button-{n}", *"--priority safety --target rig --kind stop --kind resume".split())
    operator, (seven, eight) = Button(cluster), buttons(cluster)
    tell(operator, "yard", "resume")
    # Button 7's stops are in the snapshot, and button 8's in the log.
    for set in "quay", "yard":
        tell(seven, set, "stop")
    seven.must(f"rig/{ALONE}", "stop", within=2000)
    operator.do(f"rig/{CLERK}", f"grow {RECORD_BYTES}")
    for number in range(RECORDS):
        job(operator, number)
    for n in range(7):
        for _ in range(40):
            operator.do(f"rig/{n}", f"grow {RECORD_BYTES}")
    for set in "quay", "yard":
        tell(eight, set, "stop")
    cluster.run("park", f"rig/{PARKED}", check=True)
    cluster.run("backup", "terminal.backup", check=True)
    say(cluster.run("stops").stdout)
    cluster.down()
    cluster.pack(ARCHIVE)


def start(cluster):
    cluster.start(0, 1, 2)
    cluster.healthy()
    cluster.release()
    return Button(cluster), [Gateway(cluster, f"motor/{n}") for n in range(7)]


def holds(what, condition):
    say(what, "holds" if condition else "is WRONG")
    return bool(condition)


def stops(cluster):
    listed = wait_for(
        "list of stops", lambda: (run := cluster.run("stops", "--json")).returncode == 0 and run
    )
    say(cluster.run("stops").stdout)
    rows = json.loads(listed.stdout)["stops"]
    return {(actor, row["set"], row["from"]) for row in rows for actor in row["actors"]}


def has_ids_and_records(cluster, operator):
    for number in range(RECORDS):
        job(operator, number)
    lines = cluster.run("subscribe", "jobs/*", "--no-follow").stdout.splitlines()
    records = [it["message"]["then"].split() for it in map(json.loads, lines) if it["event"] == "record"]
    found = [(int(number), len(ballast)) for number, ballast in records]
    return holds("every id", operator.where(f"rig/{CLERK}")["counts"]["job"] == RECORDS) & holds(
        "every record", found == [(number, RECORD_BYTES) for number in range(RECORDS)]
    )


def just_these_drive(operator, gateways, free):
    """No rule names the handler, and a first resume clears the latch. So only the stops that stand can hold a machine then."""
    began = now()
    moved = lambda: {n for n, gateway in enumerate(gateways) if "drive" in gateway.since(began)}

    def have_moved():
        for n in range(len(gateways)):
            operator.send(f"rig/{n}", "plain", {"then": "drive 2000"}, "control", 2000)
        sleep(0.5)
        return moved() >= set(free)

    wait_for(f"move of {free}", have_moved, 40)
    return holds(f"that just {free} drive", moved() == set(free))


def each_holder_must_resume(cluster, operator, gateways, free):
    seven, eight = buttons(cluster)
    operator.joins(f"rig/{JOINER}", "join yard")
    for set in "quay", "yard":
        tell(seven, set, "resume")
    is_right = just_these_drive(operator, gateways, free)
    for set in "quay", "yard":
        tell(eight, set, "resume")
    seven.until_delivered(f"rig/{ALONE}", "resume", within=2000)
    operator.until_delivered(f"rig/{PARKED}", "resume", within=2000)
    return is_right & just_these_drive(operator, gateways, [*QUAY, YARD, ALONE, CLERK, JOINER])


def upgrade():
    cluster = Cluster.unpack(ARCHIVE)
    operator, gateways = start(cluster)
    return (
        holds("the list of stops", {it for it in stops(cluster) if it[0] != f"rig/{PARKED}"} == STOPS)
        & has_ids_and_records(cluster, operator)
        & just_these_drive(operator, gateways, [CLERK, JOINER])
        & each_holder_must_resume(cluster, operator, gateways, [CLERK])
    )


def restore():
    cluster = Cluster.unpack(ARCHIVE)
    sh(f"cd {cluster.dir} && rm -r data")
    for command in ["backup", "--verify"], ["restore"]:
        done = cluster.run(*command, "terminal.backup")
        need(done.returncode == 0, done.stderr)
    operator, gateways = start(cluster)
    is_right = holds("the list of stops", stops(cluster) >= STOPS) & has_ids_and_records(cluster, operator)
    is_right &= just_these_drive(operator, gateways, [])
    cluster.run("release", "machines")
    for n in CLERK, JOINER:
        operator.until_delivered(f"rig/{n}", "resume", within=2000)
    return is_right & each_holder_must_resume(cluster, operator, gateways, [CLERK])


def test():
    if "--write" in sys.argv:
        return write()
    cases, has_failed = [upgrade, restore], False
    for case in [it for it in cases if it.__name__ in sys.argv] or cases:
        say(case.__name__)
        has_failed |= not case()
        CLUSTERS[-1].close()
    return has_failed


main(test)
