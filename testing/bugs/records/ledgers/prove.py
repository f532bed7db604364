#!/usr/bin/env python3
"""run.py, and then one change to its record for each check of plain messages, ids and topics, which that check must notice.

Use it as `prove.py streams --rate 20 --jobs 30 --readers --seconds 10 --faults none`. With `--faults backup` it
changes the record for the checks of backups instead.
"""

import sys
from itertools import pairwise

sys.dont_write_bytecode = True
import check
from check import MS

import run


def changes(j):
    plain = [a for a in j.acts.values() if a["do"] == "send" and a["kind"] == "run" and "unreported" in a]
    ran = [(a, j.got[a["id"], a["to"][0]][0]) for a in plain if (a["id"], a["to"][0]) in j.got]
    send, turn = ran[-1]
    _, earlier = next(
        (a, t) for a, t in ran if (check.sender(a), a["to"]) == (check.sender(send), send["to"])
    )
    renewed = {(a["turn"]["actor"], a["n"]): a for a in j.acts.values() if a.get("kind") == "pulse"}
    pulse = next(j.got[a["id"], actor][0] for (actor, _), a in renewed.items())

    def tell(a, outcome, after_ms=0, about=0):
        at = a["turn"]["s"][1] + after_ms * MS
        note = dict(outcome=outcome, ticket=a["ticket"], to=a["to"][0], is_timer=False, about=about, held=0)
        j.turns.append(
            a["turn"] | dict(kind="outcome", id=0, s=[at, at], t1=at, note=note | {"fails": False})
        )

    def fail_all(outcome, after_ms=0):
        j.stalls = check.Stalls([])
        for a, _ in ran:
            del j.got[a["id"], a["to"][0]]
            tell(a, outcome, a["within"] * 1.002 + after_ms)

    def swap():
        j.places[turn["run"]], j.places[earlier["run"]] = j.places[earlier["run"]], j.places[turn["run"]]

    def pass_committed_stop():
        """A safety turn's message passes a stop, after another message of the stop's turn has run."""
        (_, other), (stop, late) = next(
            pair for pair in pairwise(ran) if pair[0][0]["turn"] is pair[1][0]["turn"]
        )
        at = other["s"][1] + MS
        safety_turn = stop["turn"] | dict(run=-1, part="latch", s=[at, at], t1=at)
        j.places[-1] = 0
        first = 1, stop | dict(turn=safety_turn), late | dict(s=[at, at])
        j.order({0: [(0, stop, late | dict(kind="stop", s=[at + MS, at + MS])), first]})

    def first_outcome(it):
        return it["results"] and it["results"][0]["outcome"]

    job = next(it for it in j.record["tries"] if first_outcome(it) == "delivered")
    ran_job = job["id"], job["to"][0]

    def refuse_jobs(since, reason):
        for it in (it for it in j.record["tries"] if it["at"] > since and it["results"]):
            it["results"][0].update(outcome="refused", reason=reason)

    lines = j.lines["read-steady"]
    gap = lines[0] | dict(event="gap", reason="dropped")

    return {
        "job_ran_twice": lambda: j.got[ran_job].append(j.got[ran_job][0]),
        "false_repeat": lambda: j.got.pop(ran_job),
        "failed_try_ran": lambda: refuse_jobs(0, "overloaded"),
        "id_forgotten": lambda: refuse_jobs(job["at"] + 5000 * MS, "id_pending"),
        "false_id_reused": lambda: refuse_jobs(0, "id_reused"),
        "record_skipped": lambda: lines.pop(0),
        "record_lost": lambda: lines.pop(),
        "record_repeated": lambda: lines.append(lines[-1]),
        "uncounted_record": lambda: lines[0]["message"].update(id=1),
        "false_gap": lambda: lines.append(gap),
        "twice": lambda: j.got[send["id"], turn["actor"]].append(turn),
        "no_outcome": lambda: j.got.pop((send["id"], turn["actor"])),
        "reordered": swap,
        "reordered, of a stop": pass_committed_stop,
        "garbled": lambda: turn.update(sound=False),
        "false_sender": lambda: turn.update({"from": "client"}),
        "late": lambda: turn.update(t1=send["turn"]["s"][1] + send["within"] * MS + 1),
        "timer_lost": lambda: j.chains[pulse["actor"]][0].remove(pulse),
        "false_outcome": lambda: tell(send, "Missed(Expired)"),
        "unasked_success": lambda: tell(send, "Delivered"),
        "ran_after_unconfirmed": lambda: tell(send, "Unconfirmed"),
        "report_on_another_send": lambda: tell(send, "Unconfirmed", about=earlier["id"]),
        "late_actor_report": lambda: fail_all("Missed(Expired)", 51),
        "patient_message_lost": lambda: fail_all("Missed(Expired)"),
        "false_superseded": lambda: fail_all("Missed(Superseded)"),
        "false_time_lost": lambda: fail_all("Missed(TimeLost)"),
    }


def changes_of_cuts(j):
    began, *_ = j.record["cuts"][-1]
    sends = [it for it in j.record["sends"] if (it["id"], it["to"][0]) in j.got and it["at"] < began]
    kept = [it for it in sends if it["results"] and it["sender"] == sends[-1]["sender"]][-2]

    def lose(**doubt):
        kept.update(doubt)
        del j.got[kept["id"], kept["to"][0]]

    return {
        "false_outcome": lose,
        "cut_lacks_cause": lambda: lose(in_doubt=[dict(outcome="delivered", at=0)]),
        "restore_untold": lambda: [it.update(kind="run") for it in j.kinds["restored"]],
        "false_restored": lambda: j.kinds["restored"][0].update(t1=0),
        "uncounted_record": lambda: [
            it.update(reason="restored") for it in j.lines["read-steady"] if "reason" in it
        ],
    }


def prove(path):
    unnoticed, sound = [], check.Judge(path).judge()
    make = changes_of_cuts if sound.record["cuts"] else changes
    for name in make(sound):
        make(judge := check.Judge(path))[name]()
        checked = name.split(",")[0]
        unnoticed += [name] * (len(judge.judge().failed[checked]) <= len(sound.failed[checked]))
    print(len(make(sound)), "changes; not noticed:", unnoticed)
    return bool(unnoticed)


if __name__ == "__main__":
    run.main(judge=prove)
