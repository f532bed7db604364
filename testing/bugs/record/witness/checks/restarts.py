"""A machine moves after a stop only by a restart that was decided after it. What has no history starts stopped."""

from bisect import bisect_left, bisect_right

from . import MS, ZONES, Record, grouped, in_time

# For each interlock of rules.toml: what it holds, what closes it, and what opens it.
INTERLOCKS = [("drive", ["stop"], "resume"), ("haul", ["halt"], "go"), ("creep", ["bar", "halt"], "clear")]
OPENERS = {opener: closers for _, closers, opener in INTERLOCKS}


class Restarts:
    def by_crane(self, *kinds):
        return grouped(in_time(*(self.kinds[kind] for kind in kinds)), lambda t: t.actor)

    def decision(self, opening):
        """The turn that sent it, set it or armed it, or else the client's send. It was over by its `t1`."""
        if not opening.id:
            watches = self.watches[opening.actor]
            return watches[bisect_right(watches, opening.t0, key=lambda t: t.t1) - 1]
        if not (s := self.sends.get(opening.id)):
            return opening  # Its client was killed before it could record the send.
        return self.counted[s.run] if s.run else Record({"t1": s.hi, "send": s})

    def follows(self, opening, closing):
        """Whether it may have been decided after that closing. One sender's sends are decided in their order."""
        a, b = self.sends.get(closing.id), self.sends.get(opening.id)
        in_order = a and b and a.by == b.by and "timer" not in (a.how, b.how) and a.hi <= b.hi
        return in_order or self.decision(opening).t1 >= closing.lo

    def restarts(self):
        """Each move needs an opening that follows the latest closing."""
        self.watches = self.by_crane("watch")
        self.upgraded = max((u.at for u in self.r["upgraded"]), default=0)  # 0.5.0 had another rule.
        for mover, closers, opener in INTERLOCKS:
            closings, openings = self.by_crane(*closers), self.by_crane(opener)
            for move in self.kinds[mover]:
                ended = [t for t in closings[move.actor] if t.t1 < move.lo - MS]
                for closing in ended[-1:]:
                    later = [t for t in openings[move.actor] if t.t1 >= closing.lo and t.t0 <= move.t1]
                    holds = any(t.t0 < self.upgraded or self.follows(t, closing) for t in later)
                    self.require(holds, "moves_on_older_restart", move, closing, later[-2:])

    def supersessions(self):
        """An opening is superseded only if a closing may have come after its decision."""
        texts = {r.run: r.text for r in self.r["timer_report"]}
        told = {t.key: t for t in self.kinds["timer_report"] if "Superseded" in texts[t.run]}
        closings = self.by_crane("stop", "halt", "bar")
        for s in (s for s in self.sends.values() if s.kind in OPENERS and s.how in ("timer", "one")):
            setter = self.counted.get(s.run)
            ends = [told[s.id].t1] if s.id in told else [r.at for r in s.reports if r.why == "superseded"]
            for end in ends[:1] if s.lo > self.upgraded else []:
                # The clocks' doubt counts for the stop, and a fault can make that doubt as long as itself.
                rounds = [r.since for r in self.r["round"] if r.since <= end and s.lo <= r.at]
                since = 0 if rounds and s.how != "timer" else s.lo - (MS if s.how == "timer" else 50 * MS)
                cause = any(t is not setter and since <= t.t1 and t.t0 <= end for t in closings[s.to[0]])
                own = (o for o in self.by_sender[s.by] if o.priority == "safety" and s.lo <= o.lo <= end)
                overtaken = s.how != "timer" and any(s.to[0] in o.to for o in own if o is not s)
                self.require(cause or overtaken, "needless_supersession", s)
            self.figures[f"{s.how}_openings_{'superseded' if ends else 'ran' if s.turns else 'other'}"] += 1

    def starts(self):
        """At the first start and after a restore, each crane waits for a resume, and so does each zone."""
        resumes, drives = self.by_crane("resume"), self.by_crane("drive")
        words = grouped((s for s in self.sends.values() if s.kind == "resume"), lambda s: s.how)
        for start in self.r["no_history"]:
            for crane, turns in drives.items():
                for drive in turns[bisect_left(turns, start.at, key=lambda t: t.t0) :][:1]:
                    since = (t for t in resumes[crane] if start.at < t.t0 < drive.t1)
                    holds = any(self.decision(t).t1 > start.at for t in since)
                    self.require(holds, "moves_with_no_history", start, drive)
            for moves in self.moves.values():
                for cross, joined in zip(moves[::2], moves[1::2]):
                    resumed = any(start.at < s.hi and s.lo < joined.t1 for s in words[ZONES[joined.key]])
                    if start.at < cross.t0 and joined.t0 - cross.t1 > 900 * MS and not resumed:
                        told = any(cross.t0 < t.t0 < joined.t0 for t in self.stops[joined.actor])
                        self.require(told, "joined_with_no_history", start, cross, joined)
