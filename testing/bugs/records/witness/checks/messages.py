"""Turns, deliveries, outcomes, order and service."""

from bisect import bisect_right
from collections import Counter, defaultdict
from itertools import pairwise

from . import (
    BLACKOUTS,
    FAILED,
    GROUPS,
    MS,
    SAFETY,
    UNREPORTED,
    ZONES,
    Record,
    deadline,
    grouped,
    in_time,
    shard,
)
from .restarts import OPENERS

ONE_FAILURE = {
    "kill",
    "terminate",
    "outage",
    "pause",
    "isolate",
    "deaf",
    "mute",
    "wipe",
    "rollback",
    "corrupt",
}
ONE_FAILURE |= {"reboot", "drain", "replace", "move"}
NO_FAULT = {"flood", "kill_history"}
RULED = {
    *"lift drive enter leave tandem open pass pulse ease use grant revoke fire slot roam horn ride haul creep".split()
}
NEVER = {
    "no_such_target",
    "no_handler",
    "restored",
    "too_large",
    "invalid_group",
    "disconnected",
    "deadline_too_far",
}


class Messages:
    def chains(self):
        """The turns that count are those from which an actor's last state descends."""
        runs, self.counted, (last,) = {t.run: t for t in self.r["turn"]}, {}, self.r["states"]
        self.require(len(last.states) == 60, "recovery", "not every actor answers")
        self.require(last.states == last.reopened, "reopened", "states differ after a full stop")
        self.require(sum(s["body"]["balance"] for s in last.states.values()) == 0, "money", "made or lost")
        self.chain = {}
        for actor, part in ((actor, part) for actor in last.states for part in ("body", "latch")):
            state, chain = last.states[actor][part], []
            while turn := runs.get(chain[-1].prev if chain else state["head"]):
                chain.append(turn)
            totals = len(chain), sum(t.amount for t in chain)
            self.require(totals == (state["count"], state["balance"]), "lost_state", actor, state, totals)
            self.require(last.states[actor]["sound"], "garbled", actor)
            self.chain[actor, part] = chain[::-1]
            for place, turn in enumerate(reversed(chain)):
                turn.place, turn.part, self.counted[turn.run] = place, part, turn
            for a, b in pairwise(self.chain[actor, part]):  # `cx.now() - earlier`
                least, most = b.since
                self.require(least <= b.t0 - a.lo and b.lo - a.t0 <= most, "false_time", a, b)
            for earlier in self.r["earlier_states"]:  # No full stop since may have undone a turn.
                then = earlier.states.get(actor)
                kept = then and self.chain[actor, part][: then[part]["count"]]
                stands = then and (kept[-1].run if kept else 0) == then[part]["head"]
                stands = stands and sum(t.amount for t in kept) == then[part]["balance"] and then["sound"]
                self.require(stands, "reopened", actor, then)
        self.figures["further_full_stops"] = len(self.r["earlier_states"]) // 2
        self.kinds = grouped(in_time(self.counted.values()), lambda t: t.kind)
        self.runs = grouped(runs.values(), lambda t: t.id)
        self.figures.update(turns=len(self.counted), undone_turns=len(runs) - len(self.counted))
        self.figures.update(rounds=len(self.r["round"]), faults=len(self.r["fault"]))

    def link(self):
        """Gives each send that counts its turns, or hand-overs, and its reports."""
        self.sends = {s.id: s for s in self.r["send"] if not s.run or s.run in self.counted}
        tickets = {(s.by, s.ticket): s for s in self.sends.values() if s.run and s.how not in UNREPORTED}
        for send in self.sends.values():
            send.turns, send.reports = [], []
        self.commands = [c for c in self.r["signal"] if c.what == "command"]
        for c in self.commands:
            c.actor, c.t0, c.t1, c.size = c.to, c.at, c.before, 0
        for turn in [*self.counted.values(), *self.commands]:
            if turn.id in self.sends:
                self.sends[turn.id].turns.append(turn)
            elif turn.id:
                self.require(
                    self.may_be_unrecorded(turn.id), "ghost", "sent by a turn that does not count", turn
                )
        for turn in self.counted.values():
            self.require(not turn.latch or turn.latch in self.counted, "ghost", "saw an undone latch", turn)
        for t in (t for t in self.r["turn"] if t.fails):
            self.require(t.run not in self.counted, "failed_turn_counts", t)
        for report in sorted(self.r["report"], key=lambda r: r.at):
            if not report.run:
                self.sends[report.id].reports.append(report)
            elif report.run in self.counted:
                send = tickets.get((self.counted[report.run].actor, report.ticket))
                self.require(send, "ghost", "a report on nothing", report)
                send and send.reports.append(report)
        self.posted = [s for s in self.sends.values() if s.how not in UNREPORTED and s.how != "child"]

    def may_be_unrecorded(self, id: int) -> bool:
        """A client that is killed may not have recorded its last send."""
        return id >> 32 in self.ended and self.names[id >> 32] == "client-1"

    def waited_through_restore(self, s: Record, report: Record) -> bool:
        return any(s.lo < restore.since < report.at for restore in self.r["in_doubt"])

    def may_have_ended_in_restore(self, s: Record, last: Record) -> bool:
        """A client that is killed before the backup never hears that its waiting messages were `TimeLost`."""
        if last.final:
            return last.why == "time_lost" and self.waited_through_restore(s, last)
        killed, released = self.ended.get(s.id >> 32, 0), s.hi + s.release * MS
        restores = (f for f in self.r["fault"] if f.name == "restore")
        return any(f.since < killed < f.at and f.since < released + 2000 * MS for f in restores)

    def late_turns(self):
        """A turn after the cluster had come to rest must have been waiting for its time, not for a restart."""
        rest = self.r["states"][0].rest
        late = {t.run: t for t in self.counted.values() if t.t0 > rest}
        reported = {r.run: s for s in self.sends.values() for r in s.reports if r.run}
        is_due = lambda s: s.run in late or s.hi + s.release * MS * 1.1 + 1000 * MS > rest
        is_retried = lambda s: s.how == "timer" and any(t.fails for t in self.runs[s.id])
        # A blackout makes a timer wait again, for as long as it did at first.
        waits_again = lambda s: s.how == "timer" and self.faults(rest - s.release * MS * 1.1, rest)
        for t in late.values():
            s = self.sends.get(t.key if t.kind == "timer_report" else t.id) or reported.get(t.run)
            settles = s and t.run in reported and s.reports[0].outcome == "unconfirmed"
            holds = s and (settles or is_due(s) or is_retried(s) or waits_again(s))
            self.require(holds, "turn_waited_for_restart", t, s)
            self.figures[f"late_{t.kind}"] += 1

    def deliveries(self):
        cancelled = {(s.run, s.key) for s in self.sends.values() if s.how == "cancel"}
        twice = [s for s in self.sends.values() if s.how == "timer" and (s.run, s.key) in cancelled]
        for s in self.sends.values():
            restarted = s.how == "timer" and [
                (o.by, o.key) for o in twice if o.by == s.by and 0 <= s.lo - o.lo < 3000 * MS
            ]
            actors = [t.actor for t in s.turns]
            known = "restarted_timer_" * (
                s.how == "timer" and (s.by, s.key) in restarted
            )  # Only a name of its own.
            self.require(
                len({*actors}) == len(actors) and {*actors} <= {*s.to}, known + "duplicate", s, s.turns
            )
            for t in s.turns:
                self.require(t.t0 >= s.lo + s.release * MS, known + "early", s, t)
                self.require(s.how == "timer" or t.t1 <= deadline(s), "late", s, t)
                if s.size:
                    self.require(t.size == s.size, "garbled", s, t)
            self.figures["commands" if s.how == "command" else "deliveries"] += len(actors)
            if s.how in GROUPS:
                sort = f"{'actor' if s.run else 'client'}_{'wide_' * (len(s.to) >= 16)}{s.how}"
                self.figures[f"{sort}_{'whole' if actors else 'none'}"] += 1
                self.require(len(actors) in (0, len(s.to)), "torn_group", s, s.turns)
                if s.how == "ordered" and actors:
                    turns = sorted(s.turns, key=lambda t: s.to.index(t.actor))
                    self.require(all(a.t1 <= b.t0 for a, b in pairwise(turns)), "group_order", s, turns)

    def zones(self):
        """Gives each broadcast the recipients that must have an outcome, or that it reached."""
        crossings = [t for t in self.kinds["cross"] if t.key]
        self.moves = grouped(in_time(crossings, self.kinds["joined"]), lambda t: t.actor)
        for moves in self.moves.values():
            self.require(
                [t.kind for t in moves] == ["cross", "joined"] * (len(moves) // 2),
                "join_unanswered",
                moves[-2:],
            )
        broadcasts = [s for s in self.sends.values() if s.how in ZONES]
        for s in broadcasts:
            reached = {t.actor for t in s.turns} | {r.to for r in s.reports if r.final}
            s.recipients = [c for c in s.to if c in reached or self.zone_of(c, s.lo, s.hi + MS) == s.how]
            for t in (
                s.turns if not self.faults(s.lo - 200 * MS, s.lo) else []
            ):  # It leaves as `joined` counts.
                zone = self.zone_of(t.actor, s.lo - 100 * MS, t.t1)
                self.require(zone in (None, s.how), "reached_after_leaving", s, t)
        for three in grouped((s for s in broadcasts if s.key), lambda s: s.key).values():
            if three[0].id >> 32 not in self.ended:
                self.require(
                    {r.to for s in three for r in s.reports} == {*three[0].to}, "in_neither_zone", *three
                )

    def zone_of(self, crane, since, until):
        """None if it was crossing at some time between."""
        first, last = (bisect_right(self.moves[crane], at, key=lambda t: t.t1) for at in (since, until))
        latest = self.moves[crane][first - 1] if first else Record({"kind": "joined", "key": 0})
        return ZONES[latest.key] if first == last and latest.kind == "joined" else None

    def outcomes(self):
        self.deeds = Counter(s.run for s in self.r["send"])
        self.ran = grouped(in_time(self.counted.values()), lambda t: shard(t.actor))
        self.by_sender = grouped(sorted(self.posted, key=lambda s: (s.hi, s.id)), lambda s: s.by)
        for s in self.posted:
            killed = not s.run and s.id >> 32 in self.ended
            lost_gate = s.how == "command" and self.gateway_changed(
                s.to[0], s.lo - 6000 * MS, deadline(s) + 6000 * MS
            )
            recipients = s.recipients if s.how in ZONES else s.to if s.how == "broadcast" else [None]
            for to in recipients:
                reports = [r for r in s.reports if to in (None, r.to)]
                turns, words = [t for t in s.turns if to in (None, t.actor)], [r.outcome for r in reports]
                final = [r for r in reports if r.outcome in ("delivered", *FAILED)]
                for r in final:
                    unrecorded = (
                        not turns
                        and s.how == "command"
                        and self.gateway_killed(s.to[0], s.lo, r.at + 50 * MS)
                    )
                    true = unrecorded or bool(turns) == (r.outcome == "delivered")
                    self.require(
                        true and all(t.t1 <= r.at - r.age for t in turns), "false_outcome", s, r, turns
                    )
                    r.why and self.reason(s, r)
                    if (
                        turns
                        and not (to and not s.run)
                        and not self.stood_still(r.run or s.id, r.at - 300 * MS, r.at)
                    ):  # It is read later than it is made.
                        self.require(
                            all(t.t0 >= r.at - r.most - 250 * MS for t in turns), "false_age", s, r, turns
                        )
                self.require(not {"accepted", "refused"} <= {*words}, "refused_after_accepted", s, reports)
                self.require(len(final) < 2 or to and not s.run, "duplicate", s, reports)
                for r in (r for r in reports if r.outcome == "unconfirmed"):
                    self.require(not any(t.t1 > r.at for t in turns), "ran_after_unconfirmed", s, r, turns)
                first = next((r for r in reports if r.outcome != "accepted"), None)
                if deadline(s) > self.r["states"][0].at and not killed:
                    self.require(first, "far_deadline_unreported", s, s.turns)
                else:
                    self.require(first or killed, "silent_loss", s)
                if "unconfirmed" in words:
                    self.require(
                        final or killed or lost_gate or self.was_out_of_touch(s), "never_settled", s, reports
                    )
                self.figures.update({*words})
                if first and (s.run or to == recipients[0]):
                    self.report_time(s, first, (first.at - first.held) - deadline(s))

    def reason(self, s, r):
        """A reason is part of the answer, and must be true too."""
        self.figures[f"why_{r.why}"] += 1
        is_doubt = "in doubt" in r.text or "may have been lost" in r.text
        is_restored = is_doubt and any(d.since < r.at and s.lo < d.at for d in self.r["in_doubt"])
        self.require(not is_doubt or is_restored, "needless_doubt", s, r)
        if "release restart" in r.text:
            self.require(self.may_be_held(s.lo, r.at), "needless_hold", s, r)
        if "the handler failed" in r.text:
            # One that records hundreds of timers on a budget of 60 µs does overrun by itself.
            is_long = lambda t: self.deeds[t.run] > 500 and t.t1 - t.lo > 2 * MS
            # Its state is saved after `t1`, and the node's deadline is early by the clocks' doubt.
            is_late = lambda t: t.t1 + 5 * MS >= s.lo + s.within * MS * 0.995
            overran = lambda t: "deadline" in r.text and is_long(t) and is_late(t)
            true = any(t.fails or overran(t) for t in self.runs[s.id])
            self.require(true, "false_handler_failed", s, r, self.runs[s.id][-2:])
        elif r.why == "expired" and s.how != "command" and s.kind not in RULED and not s.limited:
            early = 5 * MS + s.within * MS // 200 + 40 * MS * bool(self.faults(s.lo, r.at))
            self.require(r.at > s.lo + s.within * MS - early, "false_expired", s, r)
        elif r.why == "superseded" and s.how != "command" and s.kind not in OPENERS:
            later = (o for o in self.by_sender[s.by] if o.priority == "safety" and s.lo <= o.lo <= r.at)
            self.require(
                s.by.startswith("crane") or any({*o.to} & {*s.to} for o in later), "false_superseded", s, r
            )
        elif r.why == "time_lost":
            is_true = BLACKOUTS & {*self.faults(s.lo, r.at)} or self.waited_through_restore(s, r)
            self.require(is_true, "false_time_lost", s, r)
        elif r.why == "forbidden":
            self.require(s.how == "command" and s.by.startswith("account"), "false_reason", s, r)
        elif r.why in NEVER | {"retired"}:
            self.require(False, "false_reason", s, r)

    def may_be_held(self, since: int, until: int) -> bool:
        began = max((h.at for h in self.r["may_hold"] if h.at < until), default=None)
        return bool(began) and not any(began < o.since and o.at < since for o in self.r["order"])

    def commands_machine_that_is_out(self, s: Record, last: Record) -> bool:
        """A group fails whole if a member commands a machine that is held, or that has no gateway."""
        if s.how not in GROUPS or last.why not in ("not_attached", "constraint"):
            return False
        # Other shards hear of a release within about 100 ms.
        runs, is_held = {t.run for t in self.runs[s.id]}, self.may_be_held(s.lo - 200 * MS, last.at)
        hoists = (it.to[0] for it in self.r["send"] if it.how == "command" and it.run in runs)
        return any(is_held or self.gateway_changed(it, s.lo, last.at) for it in hoists)

    def was_out_of_touch(self, s):
        """For all of `settle_within`. Only a trial cuts a sender off for so long."""
        for short in self.r["settle_within"]:  # A short one can pass in any fault.
            return bool(self.faults(s.lo, deadline(s) + short.ms * MS))
        return any(o.since < deadline(s) and o.at > deadline(s) + 60_000 * MS for o in self.r["out_of_touch"])

    def report_time(self, s, report, after):
        who, until = "actor" if s.run else "client", report.at - report.held
        bound = 50 * MS + s.within * MS // 500
        if after > 0 and not s.run and self.paused(s.id >> 32, deadline(s), until):
            who += "_paused"
        elif after > bound and s.run and self.shard_was_out(s, report):
            who += "_shard_out"
        else:
            waits = self.waits[0 if s.run else s.id >> 32]
            is_explained = after > bound and waits.within(deadline(s), until) >= after - bound
            self.require(
                after <= bound,
                f"late_{who}_report" + "_in_stall" * is_explained,
                f"{after / MS:.1f} ms after the deadline",
                s,
                report,
            )
        self.figures[f"{who}_reports_late"] += after > bound
        if after > 0:
            self.spreads[f"{who}_ms_past_deadline"].append(after)

    def shard_was_out(self, s, report):
        """The docs let an actor's report wait while its own shard has no leader or no quorum. That is granted if
        there was a fault, unless the shard confirmed a later turn to a client over 50 ms before the report."""
        turns, until = self.ran[shard(s.by)], report.at - report.held
        span = [bisect_right(turns, at, key=lambda t: t.t0) for at in (deadline(s) + 50 * MS, until)]
        sends = (self.sends.get(t.id) for t in turns[slice(*span)])
        heard = (r.at for o in sends if o and not o.run for r in o.reports if r.outcome == "delivered")
        return {*self.faults(s.lo, until)} - NO_FAULT and not any(at < until - 50 * MS for at in heard)

    def order(self):
        """An actor's body and its latch run side by side, so only the log knows the order of what they send."""
        last = {}
        place = lambda s: (self.counted[s.run].place if s.run else 0, s.id)
        for s in sorted((s for s in self.sends.values() if s.how not in ("timer", "cancel")), key=place):
            for t in s.turns:
                pair = s.by, s.run and self.counted[s.run].part, t.actor
                if pair in last:
                    earlier, turn = last[pair]
                    self.require(turn.t0 <= t.t0, "reordered", earlier, turn, s, t)
                last[pair] = s, t
        both = ((self.counted[s.run], s, t) for s in self.posted if s.run and s.by[0] == "c" for t in s.turns)
        for sends in grouped(both, lambda it: (it[1].by, it[2].actor)).values():
            sends.sort(key=lambda it: it[2].t0)
            latest = {}  # For each part, the turn that began last of those whose sends have arrived.
            for turn, s, t in sends:
                if other := latest.get("latch" if turn.part == "body" else "body"):
                    self.require(
                        turn.t1 + MS > other[0].t0
                        or turn.part == "latch"
                        and turn.place > self.seen(other[0]),
                        "reordered_across_parts",
                        s,
                        turn,
                        t,
                        *other,
                    )
                latest[turn.part] = max(
                    latest.get(turn.part, (turn, s, t)), (turn, s, t), key=lambda it: it[0].t0
                )

    def seen(self, turn):
        """The place of the last safety turn that an ordinary one saw."""
        return self.counted[turn.latch].place if turn.latch in self.counted else -1

    def service(self):
        """What is promised only with no fault, under load alone, or through one failure."""
        floods = defaultdict(Counter)
        for s in (s for s in self.posted if s.reports and not s.fails):
            faults, last = self.faults_met(s), s.reports[-1]
            calm, single = not {*faults} - NO_FAULT, len(faults) == 1 and faults[0] in ONE_FAILURE
            if s.kind == "stop" and s.within >= 20 and s.how not in ZONES and (calm or single):
                self.spreads["stop_ms"] += [t.t1 - s.lo for t in s.turns]
                # An actor's own stop is lost if its turn is cut off before it counts; that is no second failure.
                if calm or not s.run:
                    check = "stop_missed" if calm else "stop_missed_in_one_failure"
                    self.require(len(s.turns) == len(s.to), check, s, {r.text for r in s.reports})
            elif (
                s.kind not in RULED | SAFETY
                and s.how in ("one", *GROUPS)
                and not s.limited
                and last.why != "superseded"
                and not self.commands_machine_that_is_out(s, last)
            ):
                taken = s.reports[0].outcome == "accepted"
                if taken and calm:
                    self.require(
                        s.turns,
                        "accepted_group_missed" if s.how in GROUPS else "accepted_missed",
                        s,
                        s.reports,
                    )
                elif taken and single and s.within >= 2000:
                    self.require(s.turns, "accepted_lost", s, s.reports)
                elif taken and s.within >= 70_000:
                    is_ended = self.may_have_ended_in_restore(s, last)
                    self.require(s.turns or is_ended or BLACKOUTS & {*faults}, "accepted_lost", s, s.reports)
                    if s.how == "one" and BLACKOUTS & {*faults} and s.id >> 32 not in self.ended:
                        self.require(s.turns, "time_lost_though_sender_ran", s, s.reports)
            if s.kind == "work" and calm:
                floods[s.id >> 32].update({s.priority: 1, f"{s.priority}_refused": last.why == "overloaded"})
        for flood in floods.values():
            shares = [flood[f"{p}_refused"] / max(1, flood[p]) for p in ("control", "normal", "bulk")]
            self.require(shares == sorted(shares), "priority", shares)
            self.figures.update({f"flood_{name}": count for name, count in flood.items()})
