"""Timers, questions, spawned actors and the history."""

import json
from collections import Counter

from . import BLACKOUTS, MS, SAFETY, deadline, grouped
from .messages import RULED
from .restarts import OPENERS


class Owed:
    def timers(self):
        texts = {r.run: r.text for r in self.r["timer_report"]}
        told = grouped(self.kinds["timer_report"], lambda t: t.key)
        orders = (s for s in self.sends.values() if s.how in ("timer", "cancel"))
        for orders in grouped(orders, lambda s: (s.by, s.key, s.kind)).values():
            for s in orders:
                s.turn = self.counted[s.run]
            # Only the turns of one chain have an order that the record knows.
            for chain in grouped(orders, lambda s: s.turn.part).values():
                chain.sort(key=lambda s: (s.turn.place, s.id))
                for s, successor in zip(chain, [*chain[1:], None]):
                    if s.how == "timer":
                        self.timer(s, successor, [texts[t.run] for t in told[s.id]], orders)

    def timer(self, s, successor, reports, orders):
        due, missed = s.hi + s.release * MS, [text for text in reports if "HandlerFailed" not in text]
        for t in s.turns:
            self.require(not missed, "false_outcome", s, t, reports)
            if successor and successor.turn.part == t.part:
                self.require(t.place <= successor.turn.place, "cancelled_timer_ran", s, t, successor)
            if s.within and not BLACKOUTS & {*self.faults(s.lo, t.t1)}:
                slack = s.release * MS // 500 + (MS if not self.faults(s.lo, t.t1) else 20 * MS)
                self.require(
                    t.t1 <= due + s.within * MS + slack, "timer_past_deadline", (t.t1 - due) / MS, s, t
                )
            if not self.faults(s.lo, t.t0) and not s.fails:
                self.spreads["timer_ms_past_slack"].append(t.t0 - due - s.release * MS // 10)
        self.require(not missed or s.within or s.kind in RULED | {*OPENERS}, "timer_missed", s, reports)
        self.require(len(missed) < 2 and len(reports) - len(missed) < 2, "timer_told_twice", s, reports)
        if len(missed) < len(reports):
            self.require(any(t.fails for t in self.runs[s.id]), "false_handler_failed", s, reports)
        # An ordinary turn may count long after it ran, so it can replace what a safety turn set since.
        rivals = (o for o in orders if o.turn.part != s.turn.part and o.hi > s.lo - 3000 * MS)
        if not successor and not any(rivals) and s.release < 60_000:
            self.require(s.turns or missed or reports and s.within, "lost_timer", s, reports)

    def questions(self):
        ends = grouped(self.kinds["answer"] + self.kinds["unanswered"], lambda t: (t.actor, t.key))
        for s in (s for s in self.sends.values() if s.how == "ask"):
            end = ends[s.by, s.ticket]
            self.require(len(end) == 1, "question_ends", s, end)
            for t in end:
                true = (
                    s.turns and t.t1 <= deadline(s) + MS
                    if t.kind == "answer"
                    else t.t0 >= s.lo + s.within * MS
                )
                self.require(true, "false_answer", s, t)

    def children(self):
        """A child's turn counts if its sender was told so."""
        ran = grouped(self.r["child_turn"], lambda t: t.id)
        for sends in grouped(
            (s for s in self.sends.values() if s.how == "child"), lambda s: s.to[0]
        ).values():
            self.require(len({s.run for s in sends}) == 1, "address_reused", sends)
            heads, retired = {sends[0].run}, False
            for s in sorted(sends, key=lambda s: s.id):
                last = s.reports and s.reports[-1]
                self.require(last and last.final, "silent_loss", s)
                if last and last.outcome == "delivered":
                    runs = [
                        t
                        for t in ran[s.id]
                        if t.prev in heads and s.lo + s.release * MS <= t.t0 <= t.t1 <= deadline(s)
                    ]
                    self.require(runs and not retired, "child_turn", s, ran[s.id])
                    heads, retired = {t.run for t in runs}, s.kind == "retire"
                elif last:
                    self.require(
                        last.why != "no_such_target" and (retired or last.why != "retired"),
                        "false_reason",
                        s,
                        last,
                    )

    def history(self):
        """Of `history --follow --append`, which ran beside the load."""
        if not (path := self.directory / "history.jsonl").exists():
            return
        events = [json.loads(line) for line in path.read_text().splitlines()]
        self.require(len({e["id"] for e in events}) == len(events), "history", "an event is there twice")
        gaps = {e["shard"] for e in events if e["event"] == "gap"}
        for e in (e for e in events if e["event"] == "gap"):
            self.require(e["reason"] == "dropped", "history", e)
        self.figures["history_gaps"] = len(gaps)
        messages = [e for e in events if e["event"] == "message" and "message" in e]
        # The history says which turns were replays, and those count with the default stops.
        for e in (e for e in messages if e.get("from", "").endswith(", replayed")):
            e["message"] = {}
        delivered = Counter(
            (e["actor"], e["kind"], e["message"].get("id", 0))
            for e in messages
            if e["outcome"] == "delivered"
        )
        chosen = (t for kind in [*SAFETY, "lift"] for t in self.kinds[kind])
        counted = Counter((t.actor, t.kind, t.id) for t in chosen)
        spawners = {s.run for s in self.sends.values() if s.run}  # Their fields may be too long to be kept.
        long = {t.id for kind in ("ping", "buzz") for t in self.kinds[kind] if t.run in spawners}
        for (actor, kind, id), count in counted.items():
            if id not in long and int(actor.split("/")[1]) % 6 not in gaps:
                self.require(
                    delivered[actor, kind, id] == count,
                    "history" if id else "history_default_stop",
                    actor,
                    kind,
                    id,
                    count,
                    delivered[actor, kind, id],
                )
        for e in (
            e
            for e in messages
            if e["message"].get("id") in self.sends and e["kind"] not in ("poke", "retire")
        ):
            s = self.sends[e["message"]["id"]]
            ran = any(t.actor == e["actor"] for t in s.turns)
            self.require(
                ran == (e["outcome"] == "delivered") or s.how == "timer" and s.fails, "history", e["text"], s
            )
