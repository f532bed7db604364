#!/usr/bin/env python3
"""Root fills the nodes' ext4 disks once. Three cranes with next to no state get stops, each of which rewrites a latch of
4,000 bytes, or of the first number given. Every state stays far under 1 MiB, so stops should go on for good.
--control: the disks are tmpfs, filled likewise. `slow`: about 100 stops a second. Run it as root."""

from volumes import *

LATCH = next((int(it) for it in sys.argv[1:] if it.isdigit()), 4000)


def stops(site, first, count):
    message = lambda seq: {"from": 1, "seq": seq // 3, "latch": LATCH}
    lines = (
        {"to": f"crane/{seq % 3}", "kind": "stop", "message": message(seq)}
        for seq in range(first, first + count)
    )
    options = "--priority safety --within 500ms --window 16".split()
    said = site.run("send", *options, input="".join(json.dumps(it) + "\n" for it in lines)).stdout
    return collections.Counter(json.loads(it).get("outcome") for it in said.splitlines())


def test():
    site = Site(kind="tmpfs" if CONTROL else "ext4")
    sleep(2)
    for n in site.nodes:
        site.fill_disk(n)
    sleep(1.5)
    step = 100 if LATCH > 500 else 1000
    for seq in range(1, 120 * step, step):
        told = stops(site, seq, step)
        if told["delivered"] < step * 0.7:
            break
        sleep("slow" in sys.argv)
    say(f"after {seq + step - 1} stops:", dict(told))
    sleep(5)
    told = stops(site, seq + step, 30)
    say("5 s later:", dict(told))
    return told["delivered"] < 25


main(test, "disks")
