"""What scripts share that show one bug: a small cluster, clean-up, and the exit code."""

import shutil
import signal
import sys
import traceback

import judge
from checks import grouped
from cluster import NODES, Cluster, give_up

CONTROL = "--control" in sys.argv
STOP = {"kind": "stop", "priority": "safety", "within": 100}


def show(script, before=lambda c: None, **options):
    """Exits with 1 if `script(cluster)` gives something true, which is the bug, and with 2 if it could not run."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    c = None
    try:
        with Cluster(script.__name__, **options) as c:
            before(c)
            c.start(*NODES)
            c.healthy() or give_up("the cluster did not start")
            c.start_client("probe-a")
            bug = script(c)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        c and "--keep" not in sys.argv and shutil.rmtree(c.dir)
    print("BUG" if bug else "ok")
    sys.exit(1 if bug else 0)


def turns(c, actor, *kinds):
    """Every run of its handlers so far, whether it counts or not."""
    runs = (t for t in judge.load(c.dir)["turn"] if t.actor == actor and (not kinds or t.kind in kinds))
    return sorted(runs, key=lambda t: t.t0)


def sent(c, sender, since=0):
    """That sender's sends so far, each with its reports and its handlers' runs."""
    records = judge.load(c.dir)
    sends = sorted(
        (s for s in records["send"] if s.lo > since and s.by.split("@")[0] == sender), key=lambda s: s.lo
    )
    actors = {t.run: t.actor for t in records["turn"]}
    key = lambda r: (actors.get(r.run), r.ticket) if r.run else r.id
    reports, runs = (
        grouped(sorted(records["report"], key=lambda r: r.at), key),
        grouped(records["turn"], lambda t: t.id),
    )
    for s in sends:
        s.reports, s.runs = reports[(s.by, s.ticket) if s.run else s.id], runs[s.id]
    return sends


def counted(c, actor, part="body"):
    """The turns that count, from the first to the last."""
    head, chain = c.dump()[actor][part]["head"], []
    runs = {t.run: t for t in turns(c, actor)}
    while head:
        chain.append(runs[head])
        head = runs[head].prev
    return chain[::-1]
