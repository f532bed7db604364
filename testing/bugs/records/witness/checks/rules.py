"""Every rule in rules.toml."""

from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise

from . import MS, deadline, grouped, in_time


def before(turns, at):
    """Those that had ended by then, of turns that do not overlap."""
    return turns[: bisect_right(turns, at, key=lambda t: t.t1)]


class Rules:
    def permits(self):
        kinds, permits, granted = self.kinds, {}, defaultdict(list)
        locks = {(t.actor, t.key): t for t in kinds["locked"]}
        for lift in kinds["lift"]:
            lock = permits[lift.run] = locks.pop((lift.actor, lift.key), None)
            self.require(
                lock and lock.t1 <= lift.t0 and lift.t1 - lock.t0 <= 150 * MS, "stale_lift", lock, lift
            )
            self.spreads["lift_age_ms"] += [lift.t1 - lock.t0] if lock else []
        for t in in_time(kinds["grant"], kinds["use"], kinds["revoke"]):
            if t.kind == "use":
                fresh = granted[t.key] = [g for g in granted[t.key] if t.t1 - g.t0 <= 150 * MS]
                self.require(fresh and fresh[0].t1 <= t.t0, "shared_permit", t)
                permits[t.run], granted[t.key] = fresh and fresh[-1], fresh[1:]
            else:
                granted[t.key] = [*granted[t.key], t] * (t.kind == "grant")
        revokes = grouped(kinds["revoke"], lambda t: t.key)
        for c in (c for c in self.commands if c.id in self.sends):
            if (
                use := self.counted[self.sends[c.id].run]
            ).kind == "use":  # It has 50 ms for being on its way.
                since = [t for t in before(revokes[use.key], c.before - 50 * MS)[-1:] if t.t0 > use.t1]
                self.require(not since, "revoked_command_handed", self.sends[c.id], use, since, c)
            s, usable_until = self.sends[c.id], c.before if c.left is None else c.asked + c.left
            self.require(usable_until <= deadline(s), "stale_command", s, c)
            if lock := permits.get(s.run):
                self.require(usable_until - lock.t0 <= 150 * MS, "command_outlives_permit", lock, s, c)
        arms, disarms = (grouped(kinds[kind], lambda t: (t.actor, t.key)) for kind in ("arm", "disarm"))
        for t in kinds["fire"]:  # A turn that had begun when the safety turn ended is ordered before it.
            revoked = max((d.t0 for d in disarms[t.actor, t.key] if d.place <= self.seen(t)), default=0)
            sent = lambda arm: self.sends[arm.id].hi if arm.id in self.sends else arm.t0
            good = lambda a: t.t0 - a.t1 >= 10 * MS and t.t1 - a.t0 <= 60 * MS and t.t1 - sent(a) <= 90 * MS
            recent = before(arms[t.actor, t.key], t.t0)[-40:]
            self.require(
                any(good(a) and a.t1 > revoked for a in recent), "permit_terms", t, recent[-2:], revoked
            )
        clearances = grouped(kinds["clearance"], lambda t: t.actor)
        for t in kinds["roam"]:
            joins = [j for j in before(self.moves[t.actor], t.t0) if j.kind == "joined"]
            if joins and joins[-1].key and self.zone_of(t.actor, t.t0, t.t1):
                fresh = [c for c in before(clearances[t.actor], t.t0)[-1:] if t.t1 - c.t0 <= 300 * MS]
                self.require(fresh, "zone_rule", t, joins[-1])

    def interlocks(self):
        latches = grouped(in_time(self.kinds["stop"], self.kinds["resume"]), lambda t: t.actor)
        for drive in self.kinds[
            "drive"
        ]:  # A turn's true end is a little after the handler's last look at the clock.
            turns = latches[drive.actor]
            near = [bisect_right(turns, at, key=lambda t: t.t1) for at in (drive.lo - MS, drive.t1)]
            stopped = near[0] and all(t.kind == "stop" for t in turns[near[0] - 1 : near[1]])
            self.require(
                not drive.stopped and not stopped, "drive_while_stopped", drive, turns[near[0] - 1 :][:2]
            )
        inside = {}
        for t in in_time(self.kinds["enter"], self.kinds["leave"]):
            if t.kind == "enter":
                self.require(t.key not in inside, "interlock", inside.get(t.key), t)
                inside[t.key] = t
            elif t.key in inside and inside[t.key].actor == t.actor:
                del inside[t.key]

    def gatherings(self):
        for pair in grouped(self.kinds["tandem"], lambda t: t.key).values():
            self.require(len(pair) == 2 and pair[1].t1 - pair[0].t0 <= 50 * MS, "tandem", pair)
        for pair in grouped(self.kinds["open"] + self.kinds["pass"], lambda t: t.key).values():
            (opened, *_, passed), whole = pair * 2, [t.kind for t in pair] == ["open", "pass"]
            self.require(
                whole and opened.t1 <= passed.t0 <= passed.t1 <= opened.t0 + 50 * MS, "rule_order", pair
            )

    def windows(self):
        for kind, key, least in [("pulse", lambda t: t.actor, 40), ("horn", lambda t: t.key, 60)]:
            for turns in grouped(self.kinds[kind], key).values():
                for a, b in pairwise(turns):
                    self.require(b.t0 - a.t1 >= least * MS, "separation", a, b)
        for s, t in ((self.sends[t.id], t) for t in self.kinds["ease"] if t.id in self.sends):
            self.require(t.t0 >= s.lo + 40 * MS, "rule_window", s, t)
            self.require(t.t1 <= s.hi + 80 * MS, "rule_deadline", s, t)
        cycles = grouped(self.kinds["cycle"], lambda t: t.actor)
        for t in self.kinds["slot"]:
            cycle = (before(cycles[t.actor], t.t0) or [None])[-1]
            opened = cycle and (t.t0 - cycle.lo - 20 * MS) // (100 * MS)
            self.require(
                cycle and opened >= 0 and t.t1 - cycle.t1 <= (50 + 100 * opened) * MS,
                "recurring_window",
                cycle,
                t,
            )

    def demands(self):
        """An alarm is due after 500 ms, leaves within a tick, has 200 ms, and is owed through any outage."""
        for kind in ("alarm", "siren"):  # A siren is a safety message, for another shard.
            self.alarms(grouped(self.kinds[kind], lambda t: t.sender))

    def alarms(self, alarms):
        for crane, beats in grouped(self.kinds["beat"], lambda t: t.actor).items():
            spans, unclaimed = [*pairwise([*beats, None])], [*alarms[crane]]
            for a, b in (span for span in spans if not span[1] or span[1].lo - span[0].t1 > 502 * MS):
                calm = not self.faults(a.lo, a.t1 + 720 * MS)
                alarm = next(
                    (t for t in unclaimed if t.t0 >= a.lo + 490 * MS or not calm and t.t0 > a.t1), None
                )
                self.require(alarm and (not calm or alarm.t0 <= a.t1 + 720 * MS), "no_alarm", a, b, alarm)
                alarm and (not calm or alarm.t0 <= a.t1 + 720 * MS) and unclaimed.remove(alarm)
            # A group's turn meets a demand only once its verdict is known.
            met = lambda b: b.t1 + 200 * MS * (b.id in self.sends and self.sends[b.id].how != "one")
            may_raise = lambda a, b: not b or met(b) - a.lo >= 495 * MS or self.faults(a.lo, b.t1)
            silences = [
                a.lo + (0 if self.faults(a.lo, a.lo + 500 * MS) else 495 * MS)
                for a, b in spans
                if may_raise(a, b)
            ]
            for count, t in enumerate(alarms[crane]):
                self.require(count < bisect_right(silences, t.t0), "false_alarm", t)
