"""Permits that are spent, closings during a turn, latches, and the times of timers and brakes."""

from bisect import bisect_left, bisect_right

from . import BLACKOUTS, MS, ZONES, deadline, grouped, in_time
from .messages import NO_FAULT


class Later:
    def calm(self, since, until):
        return not {*self.faults(since, until)} - NO_FAULT

    def spent_permits(self):
        """Each ride needs a token of its own, which also covers its command and what it sent with `cx.limited`.
        Taking the oldest token that will do finds such a pairing if there is any."""
        own = grouped((s for s in self.sends.values() if s.run), lambda s: s.run)
        usable = lambda c: c.before if c.left is None else c.asked + c.left
        ends = {
            "stale_lift": lambda ride: ride.t1,
            "command_outlives_spent_permit": lambda ride: max(
                [ride.t1, *(usable(c) for s in own[ride.run] if s.how == "command" for c in s.turns)]
            ),
        }
        tokens = grouped(self.kinds["token"], lambda t: (t.actor, t.key))
        for check, end in ends.items():
            for key, rides in grouped(self.kinds["ride"], lambda t: (t.actor, t.key)).items():
                free = [*tokens[key]]
                for ride in rides:
                    at = bisect_left(free, end(ride) - 150 * MS, key=lambda t: t.t0)
                    token = free.pop(at) if at < len(free) and free[at].t1 <= ride.t0 else None
                    self.require(token, check, ride)
        for ride in self.kinds["ride"]:
            mine = tokens[ride.actor, ride.key]
            for newest in mine[: bisect_right(mine, ride.t0, key=lambda t: t.t1)][-1:]:
                for s, t in ((s, t) for s in own[ride.run] if s.limited for t in s.turns):
                    self.require(t.t1 <= newest.t0 + 150 * MS, "limited_outlives_permit", s, t, newest)

    def closings(self):
        """A command cannot have left before its turn ended. So a halt during that turn must withdraw it."""
        blinks = grouped(in_time(self.kinds["halt"], self.kinds["go"]), lambda t: t.actor)
        commands = grouped((s for s in self.sends.values() if s.how == "command"), lambda s: s.run)
        for haul in self.kinds["haul"]:
            turns = blinks[haul.actor]
            first, last = (bisect_right(turns, at, key=lambda t: t.t1) for at in (haul.lo - MS, haul.t1))
            closed = first and all(t.kind == "halt" for t in turns[first - 1 : last])
            self.require(not closed, "drive_while_stopped", haul)
            halts = [t for t in turns[first:last] if t.kind == "halt" and t.t0 > haul.t0]
            for s in commands[haul.run]:
                self.require(not (halts and s.turns), "command_survives_closing", s, haul, halts)

    def latches(self):
        """An ordinary turn that began after a safety turn had ended has seen it."""
        for (actor, part), turns in self.chain.items():
            latch = self.chain[actor, "latch"]
            for t in turns if part == "body" and latch else []:
                ended = bisect_right(latch, t.lo - MS, key=lambda it: it.t1) - 1
                self.require(self.seen(t) >= ended, "stale_latch", t, latch[ended])

    def timer_times(self):
        told = {t.key for t in self.kinds["timer_report"]}
        for s in (s for s in self.sends.values() if s.how == "timer" and s.key >= 1000 and s.within >= 10):
            if not self.faults(s.lo, s.hi + (s.release + s.within) * MS):
                self.require(s.id not in told, "timer_missed_in_calm", s)
        for s, t in ((s, t) for s in self.sends.values() if s.how == "timer" for t in s.turns):
            late = t.t1 - s.hi - s.release * MS
            if s.within and BLACKOUTS & {*self.faults(s.lo, t.t1)}:
                self.require(
                    late <= (s.within + 20) * MS, "timer_past_deadline_after_blackout", late / MS, s, t
                )
            if s.kind == "buzz" and s.release >= 500 and self.calm(s.lo, t.t1):
                self.require(late <= 25 * MS + s.release * MS // 500, "safety_timer_late", late / MS, s, t)

    def stops_timers(self):
        """Only a turn that has seen a safety turn may cancel or replace the timer that it set."""
        orders = (s for s in self.sends.values() if s.how in ("timer", "cancel") and s.key >= 1000)
        for same in grouped(orders, lambda s: (s.by, s.key)).values():
            for s in (s for s in same if s.how == "timer" and self.counted[s.run].part == "latch"):
                others = (self.counted[o.run] for o in same if o is not s)
                if all(t.part == "body" and self.seen(t) < self.counted[s.run].place for t in others):
                    self.require(s.turns, "stops_timer_lost", s)

    def brake_times(self):
        """`not_braked` leaves out only machines that had braked by the deadline."""
        braking = (g for g in self.r["signal"] if g.what in ("trip", "safe", "command") and not g.moves)
        told = grouped(sorted(braking, key=lambda g: g.at), lambda g: g.to)
        for answer in self.r["not_braked"]:
            s = self.sends[answer.id]
            for crane in {*(s.recipients if s.how in ZONES else s.to)} - {*answer.rest}:
                signals = told[crane.replace("crane", "hoist")]
                for g in signals[bisect_left(signals, s.lo, key=lambda g: g.at) :][:1]:
                    killed = self.gateway_killed(g.to, s.lo, answer.at + 50 * MS)
                    self.require(killed or g.before <= deadline(s) + MS, "braked_after_deadline", s, g)

    def lone_trips(self):
        """One replica brakes a machine by itself, before the other two are back."""
        trips = grouped((g for g in self.r["signal"] if g.what == "trip"), lambda g: g.to)
        stops = [s for s in self.posted if s.by.startswith("lone@")]
        for lone in self.r["lone_replica"]:
            s = min((s for s in stops if s.lo > lone.since), key=lambda s: s.lo)
            handed = [g.at for g in trips[lone.to] if s.lo < g.at < lone.at and (g.send or s) is s]
            self.require(handed, "lone_replica_never_brakes", s, lone)
            self.spreads[f"lone_{'leader' if lone.leads else 'follower'}_ms"] += [
                at - s.lo for at in handed[:1]
            ]

    def failed_resumes(self):
        """Like `stopped_zones`, but a resume that failed for all its recipients ends no stop."""
        words = grouped(
            (s for s in self.sends.values() if s.how in ZONES and not s.key), lambda s: (s.how, s.kind)
        )
        for cross, joined in (pair for moves in self.moves.values() for pair in zip(moves[::2], moves[1::2])):
            zone = ZONES[joined.key]
            resumes = [s for s in words[zone, "resume"] if s.lo < joined.t1]
            resumed = max((s.hi for s in resumes if s.turns or not s.reports), default=0)
            stops = [
                s for s in words[zone, "stop"] if s.lo > resumed and any(t.t1 < cross.t0 for t in s.turns)
            ]
            if stops and joined.t0 - cross.t1 > 900 * MS and any(s.lo > stops[-1].lo for s in resumes):
                own = {0, *(s.id for s in words[zone, "stop"])}
                told = any(t.id in own and cross.t0 < t.t0 < joined.t0 for t in self.stops[joined.actor])
                self.require(told, "failed_resume_clears_zone", stops[-1], cross, joined)
