#!/usr/bin/env python3
"""The load of `record/witness/run.py`, with its options, and with more faults.

restore    Backs all nodes up under load, runs on, and puts the backup back. One node may have no copy. The record
           keeps only the history that goes on, so each turn and outcome from before the backup must stand, and no
           turn from between may return. No crane may drive before a resume.
given_up   One node gets its directory from the history that the last restore gave up.
lone_leader  Gateways crash. Their leader is then cut off with a client, which sends it stops and attaches.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record/witness"))
from cluster import NODES, between

import run


class Faults(run.Faults):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.abandoned = {}
        (cluster.dir / "given-up").mkdir()

    def restore(self, rng, node):
        c = self.c
        c.finish("client-0")
        c.stop(*NODES, signal=rng.choice([15, 15, 9]))
        c.stop("client-1", "history")
        backup, kept = {it: c.save(it) for it in NODES}, {*(c.dir / "records").iterdir()}
        notes = (c.dir / "records/runner.jsonl").read_text()
        self._start_all(rng)
        time.sleep(rng.uniform(0.2, 2))
        getattr(self, rng.choice(["kill", "pause", "isolate", "outage", "drain"]))(rng, node)
        c.stop(*NODES, "client-0", "client-1")
        for path in {*(c.dir / "records").iterdir()} - kept:
            if int(path.stem) >> 32 != getattr(c.running.get("wire"), "number", None):
                path.rename(c.dir / "given-up" / path.name)
        since = (c.dir / "records/runner.jsonl").read_text()[len(notes) :].splitlines(True)
        (c.dir / "records/runner.jsonl").write_text(notes + "".join(it for it in since if '"trouble"' in it))
        self.abandoned, empty = {it: c.save(it) for it in NODES}, rng.choice([None, rng.choice(NODES)])
        for it in NODES:
            c.restore(it, {} if it == empty else backup[it])
        c.note("no_history", cranes=None)
        self._start_all(rng)
        c.follow_history()

    def given_up(self, rng, node):
        copy = self.abandoned.get(node, {})
        self._down(node, rng.uniform(0, 0.5), meanwhile=lambda: self.c.restore(node, copy))

    def lone_leader(self, rng, _):
        c, n = self.c, rng.choice([1, 3, 5])
        stop = dict(to=[f"crane/{n}"], kind="stop", priority="safety", within=100)
        side = [self.seats[n][0], "client-0"]
        c.stop("client-1")
        c.send("client-0", "button", **stop)
        time.sleep(0.3)
        with c.cut(between(side, [it for it in NODES if it not in side])):
            c.send("client-0", "button", 20, **stop)
            time.sleep(0.01)
            c.attach("client-0", n)
            time.sleep(0.3)
        time.sleep(0.5)
        c.start_client("client-1", rng.getrandbits(32), self.rate)


if __name__ == "__main__":
    run.FAULTS += ["restore", "given_up", "lone_leader"]
    run.ALONE |= {"restore", "lone_leader"}
    run.DISK.add("given_up")
    run.EXCLUSIVE[1].add("given_up")
    sys.exit(run.main(Faults))
