"""What the scripts about overdue timers share."""

import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/bugs/rules")
from rig import *

CRANES = [f"crane/{n}" for n in range(10)]
ENTRIES = f'[[actors]]\ntype = "crane"\ncount = {len(CRANES)}\nequipment = true\nnode = "node-0"\n'


def timer(kind, after, **more):
    return dict(do="timer", kind=kind, after=after, **more)


def alarm(kind, after):
    return (
        f'[[synchronizer.demand]]\nafter = "beat"\nexpect = "park"\nwithin = "{after}ms"\n'
        f'otherwise = {{ send = "{kind}", with = {{}}, deadline = "100ms" }}\n'
    )


def outage(cluster):
    """All nodes are stopped for 3 s, or with --pause paused."""
    if "--pause" not in sys.argv:
        cluster.down()
        time.sleep(3)
        return cluster.up()
    for how in (signal.SIGSTOP, signal.SIGCONT):
        for node in cluster.nodes.values():
            node.send_signal(how)
        time.sleep(3 if how == signal.SIGSTOP else 0)


def drivers(rules, script, fault=outage):
    """Each crane runs the script in a `beat`. Gives those that drive when all its timers and alarms are over."""
    cluster = Cluster(ENTRIES, '[[synchronizer]]\nname = "lane"\nscope = ["crane"]\n' + rules)
    client = cluster.sender()
    lines = [client.start(crane, "beat", msg(script=script), within=3000) for crane in CRANES]
    assert all(client.wait(line)["outcome"] == "delivered" for line in lines)
    time.sleep(3) if CONTROL or not fault else fault(cluster)
    time.sleep(2)
    lines = [client.start(crane, "drive", msg("probe"), within=300) for crane in CRANES]
    drove = [crane for crane, line in zip(CRANES, lines) if client.wait(line)["outcome"] == "delivered"]
    print(f"{len(drove)} of {len(CRANES)} cranes drove")
    show(cluster.turns((drove or CRANES)[0]))
    return drove
