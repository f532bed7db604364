"""An ordinary turn that began before a stop cancels the safety timer that the stop then sets. Nobody is told.

The ordinary turn cancels first and works afterwards, within its budget. --control: the stop comes after it has ended.
"""

from rig import *


def once(cluster, n):
    slow, button = cluster.sender(), cluster.sender()
    script = [dict(do="cancel", kind="overdue"), dict(do="sleep", ms=45)]
    line = slow.start("crane/0", "slow", msg(f"slow{n}", script=script), release_ms=100)
    slow.wait(line) if CONTROL else time.sleep(0.13)
    button.must(
        "crane/0",
        "stop",
        msg(f"stop{n}", script=[dict(do="timer", kind="overdue", id=f"timer{n}", after=200)]),
        priority="safety",
    )
    slow.wait(line)
    time.sleep(0.8)
    turns = [turn for turn in cluster.turns("crane/0") if turn["id"].endswith(str(n))]
    show(turns)
    return [turn["kind"] for turn in turns] == ["slow", "stop"]


def test():
    cluster = Cluster('[[actors]]\ntype = "crane"\ncount = 3\nequipment = true\n')
    return sum(once(cluster, n) for n in range(3))


main(test)
