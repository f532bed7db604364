"""A safety timer that is late for a `deadline` rule is neither run nor missed. Its leader spins for good: no stop reaches
that actor, and no ordinary turn runs in its shard. A restart of every node does not end it.

The timer falls due while all nodes are being restarted in good order. In place of that:
  --kill   its shard's leader alone is killed (up to five tries, since a takeover within 20 ms is in time)
  --fail   no fault: its handler returns an error, so that it is tried again
--control: the same, without the rule.
"""

from rig import *

CRANES = '[[actors]]\ntype = "crane"\ncount = 6\nequipment = true\n'  # crane/0 and crane/3 share a shard
RULE = '[[synchronizer]]\nname = "stops"\nscope = ["crane"]\n[[synchronizer.deadline]]\nmessage = "stop"\nwithin = "20ms"\n'


def probe(cluster):
    """Whether crane/0 can no longer be stopped."""
    cpu = lambda: [
        sum(map(int, open(f"/proc/{it.pid}/stat").read().split()[13:15])) for it in cluster.nodes.values()
    ]
    client, before = Sender(cluster), cpu()
    time.sleep(1)
    print("processor use of the idle nodes, in %:", [after - it for it, after in zip(before, cpu())])
    stops = []
    for to, kind, priority in (
        ("crane/0", "stop", "safety"),
        ("crane/0", "halt", "safety"),
        ("crane/3", "drive", "control"),
    ):
        results = [client.send(to, kind, within=200, priority=priority) for _ in range(5)]
        stops += [it["outcome"] for it in results if priority == "safety"]
        print(" ", to, kind, [it.get("reason", it["outcome"]) for it in results])
    return "delivered" not in stops


def once():
    cluster = Cluster(CRANES, "# None.\n" if CONTROL else RULE)
    script = [dict(do="fail")] if "--fail" in sys.argv else None
    cluster.sender().script("crane/0", dict(do="timer", kind="stop", id="timer", after=2000, script=script))
    set_at = max(run["t0"] for run in cluster.runs().values() if run["kind"] == "run") / 1e9
    sleep_until = lambda after: time.sleep(max(0, set_at + after - time.monotonic()))
    if "--kill" in sys.argv:
        sleep_until(1.996)
        cluster.stop(0, signal.SIGKILL)
        time.sleep(0.5)
        cluster.start(0)
    elif "--fail" not in sys.argv:
        cluster.down()
        sleep_until(2.2)
        cluster.up()
    sleep_until(4)
    print(
        "runs of the timer, or of a report about it:",
        [run["kind"] for run in cluster.runs().values() if run["id"] == "timer"],
    )
    is_stuck = probe(cluster)
    if is_stuck:
        cluster.down()
        cluster.up()
        print("after a further restart of every node:")
        probe(cluster)
    cluster.close()
    return is_stuck


main(lambda: any(once() for _ in range(5 if "--kill" in sys.argv else 1)))
