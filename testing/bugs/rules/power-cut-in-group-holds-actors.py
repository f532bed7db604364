"""After a power cut during a group's hold, its actors take no ordinary turn until the group's deadline, here an hour away.

A sender keeps groups coming. All nodes are killed and start on hosts that have rebooted (so it needs root).
It takes up to eight tries to catch a hold. --control: the hosts do not reboot.
"""

from rig import *

CRANES = ["crane/0", "crane/1"]
WITHIN_MS = int(os.environ.get("WITHIN_MS", 3_600_000))


def once():
    cluster = Cluster('[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n')
    client = cluster.sender()
    client.post(
        *[dict(atomic=[dict(to=to, kind="run", message={}) for to in CRANES], within_ms=WITHIN_MS)] * 1500
    )
    client.wait(50)
    time.sleep(random.uniform(0, 0.02))
    cluster.down(signal.SIGKILL)
    client.process.kill()
    if not CONTROL:
        cluster.reboot()
    cluster.up()
    client, began = Sender(cluster), time.monotonic()
    while True:
        time.sleep(2)
        results = {to: client.send(to, "drive", within=500) for to in [*CRANES, "crane/2"]}
        is_held = any(it["outcome"] != "delivered" for it in results.values())
        if not is_held or time.monotonic() - began > 30:
            break
    print(
        f"{time.monotonic() - began:.0f} s after the start:",
        {to: it.get("reason", it["outcome"]) for to, it in results.items()},
    )
    if is_held:
        print(cluster.run("status").stdout.splitlines()[0])
    cluster.close()
    return is_held


main(lambda: any(once() for _ in range(8)))
