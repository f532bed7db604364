"""Shows that each check can fail: for each, a change to the records of a run that it must notice."""

import json
import os
import tempfile
import traceback
from copy import copy
from itertools import islice
from pathlib import Path

from checks import MISSES, MS, Record, deadline


def alter(record, **fields):
    vars(record).update(fields)


def corruptions(j):
    turns, last, kinds, signals = list(j.counted.values()), j.r["states"][0], j.kinds, j.r["signal"]
    calm = lambda since, until: not j.faults(since - 300 * MS, until + 99 * MS)

    def sends(test=lambda s: True, **want):
        fits = (s for s in j.sends.values() if all(getattr(s, k) == v for k, v in want.items()))
        return (s for s in fits if calm(s.lo, s.hi + min(s.within, 2000) * MS + s.release * MS) and test(s))

    def send(test=lambda s: True, **want):
        return next(sends(lambda s: s.turns and (s.reports or s.how in ("timer", "ask")) and test(s), **want))

    def signal(test=lambda g: True, **want):
        return next(g for g in signals if all(getattr(g, k, None) == v for k, v in want.items()) and test(g))

    def fail(s, why="overloaded", text=""):  # Consistently, so that only the check in question can object.
        [alter(t, id=0) for t in s.turns]
        [alter(r, outcome="missed", why=why, text=text) for r in s.reports if r.outcome == "delivered"]

    def shift(records, ms, *fields):
        [alter(r, **{f: getattr(r, f) + ms * MS for f in fields}) for r in records]

    def rename(turns, kind):
        [alter(t, kind=kind) for t in turns]

    def drop(kind, test):
        j.r[kind] = [r for r in j.r[kind] if not test(r)]

    def history(change):
        events = [json.loads(line) for line in (j.directory / "history.jsonl").read_text().splitlines()]
        j.directory = Path(tempfile.mkdtemp(dir=j.directory))
        (j.directory / "history.jsonl").write_text("".join(json.dumps(e) + "\n" for e in change(events)))

    def replaced_timer():
        orders = sorted(
            (s for s in j.sends.values() if s.how == "timer" and s.key < 4 and s.turns), key=lambda s: s.lo
        )
        a, b = next(
            (a, b) for a in orders for b in orders if (a.by, a.key) == (b.by, b.key) and b.lo > a.turns[0].t1
        )
        a.turns[0].id, b.turns[0].id = b.id, a.id

    def across_parts():
        s = send(lambda s: s.run and j.counted[s.run].kind == "ping", how="one")
        shift([j.counted[s.run]], 9000, "t0", "t1")
        shift(s.turns, -9000, "t0")

    def rename_cancels():
        drop("send", lambda s: s.how == "cancel" and s.key >= 1000)
        [alter(t, id=0) for t in kinds["buzz"] if t.key >= 1000]

    def stopped_join():
        s, at = send(how="east"), kinds["cross"][0].t0
        drop("send", lambda s: s.how in ("east", "west") and s.kind == "resume")
        drop(
            "report",
            lambda r: not r.run and j.sends[r.id].how in ("east", "west") and j.sends[r.id].kind == "resume",
        )
        alter(s, how="west", kind="stop", key=0)
        alter(s.turns[0], t1=at - 1)
        rename([t for t in kinds["stop"] if not t.id], "ping")

    def unstopped_join():
        [alter(s, kind="ping") for s in j.sends.values() if s.how in ("east", "west")]
        rename(list(kinds["stop"]), "ping")

    def long_but_in_time():
        turn = (s := send(within=2000, **plain)).turns[0]
        j.r["send"] += [Record(vars(s) | {"id": -n, "run": -1}) for n in range(1, 502)]
        j.r["turn"].append(Record(vars(turn) | {"run": -1, "t1": turn.t0 + 3 * MS}))
        fail(s, "handler_failed", "the handler failed: it passed the deadline")

    def replay(s, **changes):
        fields = {"run": s.turns[0].run, "id": s.id, "key": s.key}
        j.r["replay"].append(Record(fields | changes))

    def lost_before_restore():
        s = send(**plain)
        j.r["in_doubt"].append(Record({"since": s.lo - 2, "at": s.lo - 1}))
        fail(s, "time_lost")

    plain, accepted = {"how": "one", "kind": "op", "run": 0}, lambda s: s.reports[0].outcome == "accepted"
    command = lambda kind: send(lambda s: j.counted[s.run].kind == kind, how="command")
    hot = lambda **want: send(to=["account/0"], **want)
    survivor = lambda s: (
        s.turns and s.within == 4000 and s.reports and accepted(s) and j.faults_met(s) == ["kill"]
    )
    drive = lambda: signal(lambda g: g.turn.latch and j.counted[g.turn.latch].place > 20, moves=True)
    timer = lambda **want: send(lambda s: s.key > 99 and s.kind == "op", how="timer", **want)
    told = lambda: next(t for t in kinds["timer_report"] if t.key in j.sends and not j.sends[t.key].within)
    child = lambda kind: next(sends(lambda s: s.reports[-1].outcome == "delivered", how="child", kind=kind))
    after_kill = lambda: next(
        a for a in j.attachments["hoist/1"] if a.process != j.attachments["hoist/1"][0].process
    )
    displaced = {g.gate for g in signals if g.what == "detached"}
    in_kill = lambda s: (
        s.kind == "stop" and s.within >= 20 and not s.run and s.reports and j.faults_met(s) == ["kill"]
    )
    swapped = {"bulk": "control", "normal": "normal", "control": "bulk"}
    stopped = lambda g: (
        g.what in ("command", "safe") and not g.moves and g.to == "hoist/0" and g.at > signals_began
    )
    signals_began = j.attachments["hoist/0"][0].since

    yield "recovery", lambda: last.states.popitem()
    yield "lost_state", lambda: alter(turns[9], prev=0)
    yield "reopened", lambda: last.reopened["crane/0"]["latch"].update(count=0)
    yield "money", lambda: last.states["account/0"]["body"].update(balance=1)
    yield "garbled", lambda: alter(send(lambda s: s.size).turns[0], size=None)
    yield "false_time", lambda: alter(turns[9], since=[0, -MS])
    yield "ghost", lambda: alter(send(lambda s: s.run, how="one"), run=1)
    yield "failed_turn_counts", lambda: alter(turns[9], fails=True)
    yield "duplicate", lambda: alter(hot(within=500).turns[0], id=hot(within=50).id)
    yield "duplicate", lambda: signals.append(copy(command("lift").turns[0]))
    yield "late", lambda: alter((s := send(**plain)).turns[0], t1=deadline(s) + 1)
    yield "early", lambda: alter((s := send(release=1000, **plain)).turns[0], t0=s.lo + 1000 * MS - 1)
    yield "false_outcome", lambda: alter(send(**plain).reports[-1], outcome="missed")
    yield "false_outcome", lambda: alter(send(**plain).turns[0], id=0)
    yield "false_age", lambda: shift(send(**plain).reports[-1:], 400, "at")
    yield "refused_after_accepted", lambda: alter(send(accepted, **plain).reports[-1], outcome="refused")
    yield "silent_loss", lambda: alter(send(lambda s: s.run, how="one").reports[-1], outcome="accepted")
    yield (
        "far_deadline_unreported",
        lambda: alter(
            send(lambda s: s.id >> 32 not in j.ended, within=3_600_000).reports[-1], outcome="accepted"
        ),
    )
    yield "never_settled", lambda: alter(send(**plain).reports[-1], outcome="unconfirmed")
    yield (
        "ran_after_unconfirmed",
        lambda: alter(send(accepted, release=1000).reports[0], outcome="unconfirmed"),
    )
    yield (
        "late_client_report",
        lambda: alter((s := send(within=50, **plain)).reports[-1], at=deadline(s) + 51 * MS),
    )
    yield (
        "late_actor_report",
        lambda: alter((s := command("drive")).reports[-1], at=deadline(s) + 51 * MS, held=0),
    )
    yield "false_handler_failed", lambda: fail(send(**plain), "handler_failed", "the handler failed")
    yield "false_expired", lambda: fail(send(within=2000, **plain), "expired")
    yield "false_superseded", lambda: fail(hot(**plain), "superseded")
    yield "false_time_lost", lambda: fail(send(**plain), "time_lost")
    yield "false_time_lost", lost_before_restore
    yield "false_reason", lambda: fail(send(**plain), "no_such_target")
    yield "reordered", lambda: shift(hot(how="one", run=0, within=200).turns, 9000, "t0")
    yield "reordered_across_parts", across_parts
    yield "torn_group", lambda: alter(send(lambda s: len(s.to) >= 16, how="atomic").turns[3], id=0)
    yield "group_order", lambda: send(how="ordered").to.reverse()
    yield "join_unanswered", lambda: rename(kinds["joined"][:1], "op")
    yield "reached_after_leaving", lambda: alter(send(how="east"), how="west")
    yield "in_neither_zone", lambda: [alter(r, to="crane/1") for r in j.r["report"] if r.to == "crane/0"]
    yield "stop_missed", lambda: fail(send(kind="stop", run=0, how="broadcast"))
    yield "stop_missed_in_one_failure", lambda: [fail(s) for s in j.posted if in_kill(s)]
    yield "accepted_missed", lambda: fail(send(accepted, **plain))
    yield "accepted_group_missed", lambda: fail(send(accepted, how="atomic", kind="op"))
    yield "accepted_group_missed", lambda: fail(send(accepted, how="atomic", kind="op"), "not_attached")
    yield "accepted_lost", lambda: fail(next(filter(survivor, j.sends.values())))
    yield (
        "time_lost_though_sender_ran",
        lambda: fail(
            next(
                s
                for s in j.posted
                if s.how == "one"
                and s.within >= 70_000
                and s.turns
                and s.reports
                and accepted(s)
                and s.id >> 32 not in j.ended
                and j.faults_met(s) == ["power_cut"]
            )
        ),
    )
    yield (
        "priority",
        lambda: [alter(s, priority=swapped[s.priority]) for s in j.sends.values() if s.kind == "work"],
    )

    yield "stale_lift", lambda: shift(send(kind="lift").turns, 150, "t1")
    yield "stale_command", lambda: shift(command("drive").turns, 100, "left")
    yield "command_outlives_permit", lambda: shift(command("lift").turns, 10, "left")
    yield "shared_permit", lambda: alter(kinds["use"][0], key=99)
    yield (
        "revoked_command_handed",
        lambda: [alter(t, kind="revoke") for t in kinds["grant"]] and shift(j.commands, 900, "before"),
    )
    yield "permit_terms", lambda: shift(kinds["fire"][:1], 60, "t1")
    yield "zone_rule", lambda: rename(kinds["clearance"], "op")
    yield "drive_while_stopped", lambda: rename(kinds["resume"], "stop")
    yield (
        "interlock",
        lambda: alter(send(kind="enter").turns[0], actor="crane/11") or rename(kinds["leave"], "op"),
    )
    yield "tandem", lambda: alter(send(kind="tandem").turns[0], key=0)
    yield "rule_order", lambda: shift(send(kind="open").turns, 50, "t1")
    yield "separation", lambda: shift(kinds["horn"][:1], 9000, "t1")
    yield "rule_window", lambda: alter((s := send(kind="ease")).turns[0], t0=s.lo + 40 * MS - 1)
    yield "rule_deadline", lambda: alter((s := send(kind="ease")).turns[0], t1=s.hi + 80 * MS + 1)
    yield "recurring_window", lambda: shift(kinds["slot"][:1], 31, "t1")
    yield "no_alarm", lambda: rename(kinds["siren"], "ping")
    yield "false_alarm", lambda: alter(t := kinds["beat"][0], kind="alarm", sender=t.actor)

    yield "lost_timer", lambda: alter(timer().turns[0], id=0)
    yield "cancelled_timer_ran", replaced_timer
    yield "timer_past_deadline", lambda: shift(send(how="timer", within=30).turns, 40, "t1")
    yield "timer_missed", lambda: [alter(r, text="Missed(Expired)") for r in j.r["timer_report"]]
    yield (
        "timer_told_twice",
        lambda: [alter(t, key=key) for key in [told().key] for t in kinds["timer_report"]],
    )
    yield "question_ends", lambda: rename(kinds["answer"][:1], "op")
    yield "false_answer", lambda: rename(list(kinds["answer"]), "unanswered")
    yield (
        "address_reused",
        lambda: alter(
            child("retire"), to=[next(s for s in sends(how="child") if s.run != child("retire").run).to[0]]
        ),
    )
    yield "child_turn", lambda: drop("child_turn", lambda t, id=child("poke").id: t.id == id)
    yield "history", lambda: history(lambda events: events + events[-1:])
    yield "history", lambda: history(lambda events: [e for e in events if e.get("kind") != "lift"])
    yield (
        "history_default_stop",
        lambda: history(lambda events: [e for e in events if e.get("kind") != "stop"]),
    )

    yield "first_signal", lambda: alter(signal(what="safe", first=True), first=False)
    yield "trip_twice", lambda: signals.append(copy(signal(what="trip")))
    yield "trip_age", lambda: alter(signal(lambda g: g.send and g.before > g.send.hi, what="trip"), age=0)
    yield "latch_lags_brake", lambda: rename([t for t in kinds["stop"] if t.actor == "crane/0"], "ping")
    yield "moves_through_trip", lambda: shift([g.turn for g in signals if g.moves], -900, "t0")
    yield "older_command_follows", lambda: shift([drive().turn], -9000, "t0")
    yield "command_overtakes_stop", lambda: drop("signal", stopped)
    yield "lost_brake", lambda: drop("signal", stopped)
    yield "moves_after_stop", lambda: shift([drive()], 5000, "before")
    yield (
        "foreign_command",
        lambda: alter(
            drive(), id=send(lambda s: s.to != [drive().to] and s.priority != "safety", how="command").id
        ),
    )
    yield (
        "false_braked",
        lambda: drop("signal", lambda g: g.to == "hoist/0" and (g.what == "trip" or stopped(g))),
    )
    yield (
        "false_silence",
        lambda: signals.append(Record(vars(drive()) | {"what": "silence", "at": drive().at + 1})),
    )
    yield (
        "no_silence",
        lambda: drop("signal", lambda g: g.to == "hoist/0" and 1000 * MS < g.at - signals_began < 3000 * MS),
    )
    yield "free_restart", lambda: after_kill() and rename([t for t in kinds["stop"] if not t.id], "ping")
    yield "never_detached", lambda: drop("signal", lambda g: g.what == "detached")
    yield (
        "two_gateways",
        lambda: shift([g for g in signals if g.gate in displaced and g.moves], 60_000, "before"),
    )
    yield "stale_resume", lambda: shift([s for s in j.sends.values() if s.kind == "resume"], -9000, "hi")
    yield "joined_unstopped", stopped_join
    yield "false_replay", lambda: replay(send(kind="resume", how="broadcast"))
    yield "false_replay", lambda: replay(s := send(kind="stop", how="broadcast"), key=s.key + 1)
    yield "false_replay", lambda: replay(send(kind="stop", how="broadcast"), id=1)
    yield (
        "false_replay",
        lambda: replay(s := send(kind="stop", how="broadcast")) or alter(s.turns[0], sender=None),
    )

    yield (
        "stale_latch",
        lambda: alter(next(t for t in turns if t.part == "body" and t.latch and j.seen(t) > 1), latch=0),
    )
    yield "limited_outlives_permit", lambda: shift(send(limited=True).turns, 200, "t1")
    yield "command_outlives_spent_permit", lambda: shift([c for c in j.commands if c.left], 200, "asked")
    yield "command_survives_closing", lambda: shift(kinds["haul"], 900, "t1")
    yield "stops_timer_lost", rename_cancels

    yield (
        "moves_on_older_restart",
        lambda: shift(sends(lambda s: s.kind in ("clear", "go"), run=0), -60_000, "hi"),
    )
    yield "needless_supersession", lambda: rename([*kinds["stop"], *kinds["halt"], *kinds["bar"]], "ping")
    yield "moves_with_no_history", lambda: alter(j.r["no_history"][0], at=kinds["drive"][0].t0 - 1)
    yield "joined_with_no_history", unstopped_join
    yield "needless_hold", lambda: drop("may_hold", lambda _: True)
    yield "moves_before_order", lambda: drop("order", lambda _: True)
    yield "lone_replica_never_brakes", lambda: drop("signal", lambda g: g.what == "trip")
    yield "turn_waited_for_restart", lambda: alter(send(**plain).turns[0], t0=last.rest + 1)
    yield "false_handler_failed", long_but_in_time
    yield "needless_doubt", lambda: fail(send(**plain), "constraint", "its holders are in doubt")


def prove(j):
    """Needs a run that has had each of `--faults kill,flood,kill_client,swap_gateway,power_cut,lone_replica --at-once 1 --seconds 60`."""

    def fork(check, corrupt):
        if child := os.fork():
            return check, child
        try:
            corrupt()
            if check in MISSES or check.startswith("late_"):
                j.r["stall"].clear()
            before = sum(len(j.found.get(it, [])) for it in (check, check + "_in_stall"))
            os._exit(len(type(j)(j.directory, j.r).found[check]) <= before)
        except Exception:
            traceback.print_exc(limit=-1)
        finally:
            os._exit(2)

    noticed, cases = {}, corruptions(j)
    while batch := [fork(*case) for case in islice(cases, 6)]:
        for check, child in batch:
            code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
            print(
                f"corrupted for {check}:",
                ["noticed", "NOT NOTICED", "NO RECORD TO CORRUPT"][code],
                flush=True,
            )
            noticed[check] = noticed.get(check, True) and code == 0
    print(
        f"{sum(noticed.values())} checks can fail; not shown:",
        sorted(c for c in {*j.cases, *noticed} if not noticed.get(c.removeprefix("restarted_timer_"))),
    )
    return all(noticed.values())
