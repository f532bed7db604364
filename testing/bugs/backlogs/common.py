"""Shared by the scripts here: ../overload/flows.py, with lab/ as its program."""

import functools
import sys

sys.path.insert(0, "testing/bugs/overload")
from flows import *

main = functools.partial(main, program="backlogs")


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def stops(seconds, to="crane/0-11", start=0, every=5):
    """A flow of 20 ms stops, each to one crane."""
    return f"name=stops,kind=stop,prio=safety,within=20,to={to},every={every},start={start},for={seconds},settle=1"


def failed(flow):
    """How many of a flow's messages were not reported delivered by their bound."""
    return flow["sent"] - count(flow, "delivered")


def report(cluster, flows, name="stops"):
    """Prints the flows. Gives the failures of the one with this name."""
    show(flows)
    seconds = sorted(flows[name]["seconds"].items(), key=lambda it: int(it[0]))
    print(
        f"  {name} not delivered in each second:",
        *(sum(v.values()) - v.get("delivered", 0) for _, v in seconds),
    )
    print(
        f"  {failed(flows[name])} of {flows[name]['sent']} {name} failed; takeovers: {cluster.takeovers()}; "
        f"the nodes' own threads waited {[max(ms, 0) for ms in cluster.waits_since()]} ms for a core",
        flush=True,
    )
    return failed(flows[name])


def sleep_until(cluster, second):
    """Of the load that is running."""
    time.sleep(max(0, cluster.began / 1e9 + second - time.monotonic()))
