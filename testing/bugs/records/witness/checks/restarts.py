"""A machine moves after a stop only by a restart that was decided after it. What has no history starts stopped."""

from bisect import bisect_left, bisect_right

from . import MS, ZONES, Record, grouped, in_time

# For each kind that opens a rule of rules.toml: what the rule holds, what closes it, and what it is kept apart by.
OPENERS = {
    "resume": ("drive", ["stop"], lambda crane, key: crane),
    "go": ("haul", ["halt"], lambda crane, key: crane),
    "clear": ("creep", ["bar", "halt"], lambda crane, key: crane),
    "arm": ("fire", ["disarm"], lambda crane, key: (crane, key)),
    "grant": ("use", ["revoke"], lambda crane, key: key),
    "leave": ("enter", ["enter"], lambda crane, key: key),
}
# The safety resumes, which any stop of their actor supersedes, and those stops.
RESUMES, STOPS = {"resume", "go"}, ["stop", "halt", "disarm"]


class Restarts:
    def by_place(self, place, *kinds):
        return grouped(in_time(*(self.kinds[kind] for kind in kinds)), lambda t: place(t.actor, t.key))

    def by_crane(self, kind):
        return grouped(self.kinds[kind], lambda t: t.actor)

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
        return in_order or self.is_planned(closing, opening) or self.decision(opening).t1 >= closing.lo

    def is_planned(self, closing, opening):
        """Whether one turn set timers for both, and the opening's for the later time."""
        a, b = self.sends.get(closing.id), self.sends.get(opening.id)
        return a and b and a.how == b.how == "timer" and a.run == b.run and a.release < b.release

    def restarts(self):
        """Each move needs an opening that follows the latest closing."""
        self.watches = self.by_crane("watch")
        for opener, (mover, closers, place) in OPENERS.items():
            closings, openings = self.by_place(place, *closers), self.by_place(place, opener)
            for move in self.kinds[mover]:
                here = place(move.actor, move.key)
                for closing in [t for t in closings[here] if t.t1 < move.lo - MS][-1:]:
                    later = [t for t in openings[here] if t.t1 >= closing.lo and t.t0 <= move.t1]
                    holds = any(self.follows(t, closing) for t in later)
                    self.require(holds, "moves_on_older_restart", move, closing, later[-2:])

    def supersessions(self):
        """An opening is superseded only if a closing of its rule may have come after its decision."""
        texts = {r.run: r.text for r in self.r["timer_report"]}
        told = {t.key: t for t in self.kinds["timer_report"] if "Superseded" in texts[t.run]}
        closings = {kind: self.by_place(place, *closers) for kind, (_, closers, place) in OPENERS.items()}
        closings |= dict.fromkeys(RESUMES, self.by_place(lambda crane, _: crane, *STOPS))
        for s in (s for s in self.sends.values() if s.kind in OPENERS and s.how in ("timer", "one")):
            setter, is_timer = self.counted.get(s.run), s.how == "timer"
            crane = s.by if is_timer else s.to[0]
            ends = [told[s.id].t1] if s.id in told else [r.at for r in s.reports if r.why == "superseded"]
            for end in ends[:1]:
                # The clocks' doubt counts for the closing, and a fault can widen it.
                since = s.lo - MS if is_timer else 0 if self.faults(s.lo - 500 * MS, end) else s.lo - 50 * MS
                rivals = closings[s.kind][OPENERS[s.kind][2](crane, s.key)]
                cause = any(t is not setter and since <= t.t1 and t.t0 <= end for t in rivals)
                own = (o for o in self.by_sender[s.by] if o.priority == "safety" and s.lo <= o.lo <= end)
                overtaken = not is_timer and any(crane in o.to for o in own if o is not s)
                is_held = s.kind in RESUMES and s.run and self.is_held_after_loss(s.lo, end)
                self.require(cause or overtaken or is_held, "needless_supersession", s)
            self.figures[f"{s.how}_openings_{'superseded' if ends else 'ran' if s.turns else 'other'}"] += 1

    def is_held_after_loss(self, since, until):
        """From a restore until the order, no actor's resume counts."""
        return any(
            d.since < until and not any(d.since < o.since and o.at < since for o in self.r["order"])
            for d in self.r["in_doubt"]
        )

    def starts(self):
        """At the first start and after a restore, each crane and zone waits for a resume. So does an added member."""
        resumes, drives = self.by_crane("resume"), self.by_crane("drive")
        words = grouped((s for s in self.sends.values() if s.kind == "resume"), lambda s: s.how)
        for start in self.r["no_history"]:
            for crane in start.cranes or [*drives]:
                turns = drives[crane]
                for drive in turns[bisect_left(turns, start.at, key=lambda t: t.t0) :][:1]:
                    since = (t for t in resumes[crane] if start.at < t.t0 < drive.t1)
                    holds = any(self.decision(t).t1 > start.at for t in since)
                    self.require(holds, "moves_with_no_history", start, drive)
            for moves in [] if start.cranes else self.moves.values():
                for cross, joined in zip(moves[::2], moves[1::2]):
                    resumed = any(start.at < s.hi and s.lo < joined.t1 for s in words[ZONES[joined.key]])
                    if start.at < cross.t0 and joined.t0 - cross.t1 > 900 * MS and not resumed:
                        told = any(cross.t0 < t.t0 < joined.t0 for t in self.stops[joined.actor])
                        self.require(told, "joined_with_no_history", start, cross, joined)

    def holds(self):
        """After every node has been down, no machine moves until the operator's order."""
        moves = [g for g in self.r["signal"] if g.moves]
        for start in self.r["all_start"]:
            ordered = min((o.since for o in self.r["order"] if o.at > start.at), default=1 << 62)
            early = [g for g in moves if g.turn.t0 > start.at and g.at < ordered]
            self.require(not early, "moves_before_order", start, *early[:1])
