"""known-19: stops must go on when another program has filled the disks, though their shard has 24 MB of state.

With --small it is rests-9: the state has 6 MB, and the disks never had much to spare. With --control nothing fills them.
"""

from volumes import *

SMALL = "--small" in sys.argv


def send(site, lines, options):
    said = site.run("send", *options.split(), input="".join(json.dumps(it) + "\n" for it in lines)).stdout
    return sum(json.loads(it).get("outcome") == "delivered" for it in said.splitlines())


def stops(site, first, count):
    message = lambda seq: {"from": 1, "seq": seq, "latch": 4000}
    lines = [
        {"to": "crane/0", "kind": "stop", "message": message(seq)} for seq in range(first, first + count)
    ]
    return send(site, lines, "--priority safety --within 1s --window 16")


def test():
    site = Site(cranes=24, disks=122 if SMALL else 600)
    for crane in range(0, 6 if SMALL else 24, 3):
        fill = [{"to": f"crane/{crane}", "kind": "fill", "message": {"bytes": 3_000_000}}]
        wait_for("large state", lambda fill=fill: send(site, fill, "--priority control --within 5s"), 60)
    sleep(5)
    say("free MB:", shutil.disk_usage(site.volume(0)).free // MB)
    for n in [] if CONTROL else site.nodes:
        site.fill_disk(n)
    for seq in range(1, 80_000, 200):
        if stops(site, seq, 200) < 100:
            break
    sleep(5)
    delivered = stops(site, seq + 200, 16)
    say(f"5 s after {seq + 199} stops, {delivered} of 16 were delivered")
    return delivered == 0


main(test, "disks")
