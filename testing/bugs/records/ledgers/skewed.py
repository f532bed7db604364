#!/usr/bin/env python3
"""run.py after one restore from copies that were made node by node. Use it with `--nodes 6`.

The actors then disagree about the past, so only what was sent after the restore is held to the promises.
"""

import random
import subprocess
import sys
import time

sys.dont_write_bytecode = True
import check
from faults import Faults
from world import now

import run


class World(Faults):
    def __init__(self, args):
        super().__init__(args)
        # A restored shard gives its addresses out again, which the record cannot follow.
        self.mix["steps"] = [step for step in self.mix["steps"] if step not in ("spawn", "retire")]
        self.is_restored = False

    def fault(self, name):
        if self.is_restored:
            return super().fault(name)
        self.is_restored, since, backup = True, now(), {}
        time.sleep(2)
        for n in random.sample(range(self.args.nodes), self.args.nodes):
            self.stop(n, 15)
            backup[n] = self.save(n)
            self.start(n)
            self.ready()
            super().fault(
                random.choice(
                    ["pause", "kill", "link", "loss", *[it for it in ["two"] if it in self.args.faults]]
                )
            )
        self.stop_all()
        with self.lock:
            self.end_clients()
            for n, copy in backup.items():
                self.put(n, copy)
            self.copies.clear()
            self.start_all()
        self.ready()
        self.faults.append(("skewed", 0, since, now()))
        time.sleep(5)
        self.release()

    def release(self):
        """As the manual says: empty the lanes, and then reopen an interlock whose holders are in doubt."""
        status = subprocess.run([self.lab, "status", "--json"], cwd=self.dir, capture_output=True, text=True)
        if "interlock_in_doubt" not in status.stdout:
            return
        post, _ = self.sender()
        for number, key in enumerate(self.mix["keys"] * 8, 1 << 27):
            request = dict(to="crane/0", kind="leave", message=dict(id=number, key=key), within_ms=3000)
            fields = dict(do="send", id=number, to=["crane/0"], kinds=["leave"], release=0, key=key)
            self.sends.append(sent := post(request, within=3000, **fields))
            while not sent["results"]:
                time.sleep(0.01)
        self.command("release", "all/interlock")
        self.faults.append(("release", 0, now(), now()))


def times(it):
    if isinstance(it, list | tuple):
        return [at for each in it for at in times(each)]
    if isinstance(it, dict):
        return [it["s"][0]] if "s" in it else [it["at"]] if "at" in it else times(it.get("turn"))
    return []


class Judge(check.Judge):
    def need(self, name, holds, *evidence):
        (restored,) = (until for fault, _, _, until in self.record["faults"] if fault == "skewed")
        first = min(times(evidence), default=0)
        # The first messages on each stream to a newer shard are refused so, whenever they come.
        holds = holds or name == "odd_reason" and evidence[-1] == "Refused(Restored)"
        if name == "needless_doubt":
            holds = holds or first < max(
                (it[3] for it in self.record["faults"] if it[0] == "release"), default=0
            )
        if name == "node_died" or first > restored:
            super().need(name, holds, *evidence)

    def rules(self):
        super().rules()
        print("released:", any(it[0] == "release" for it in self.record["faults"]))
        # No actor, and no key of a shared rule, may be stuck.
        sent = {}
        for a in (a for a in self.record["sends"] if a["do"] == "send" and a["within"] >= 300):
            if a["at"] > self.record["end"] - 25_000 * check.MS and a["results"]:
                sent.setdefault((a["kinds"][0], a["to"][0] if a["kinds"] == ["run"] else ""), []).append(a)
        for (kind, _), sends in sent.items():
            waits = [a for a in sends if "a pass for" in a["results"][-1].get("detail", "")]
            failed = (
                waits if kind != "run" else [a for a in sends if a["results"][-1]["outcome"] != "delivered"]
            )
            self.need(
                "stuck",
                len(sends) < 10 or len(failed) < len(sends) * 0.4,
                failed[:1] or sends[:1],
                len(failed),
                len(sends),
            )


if __name__ == "__main__":
    run.main(World, lambda path: check.main(path, make=Judge))
