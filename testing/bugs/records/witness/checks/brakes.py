"""What gateways are told. A signal was handed over between its `before` and its `at`."""

from bisect import bisect_left, bisect_right
from itertools import pairwise

from . import MS, ZONES, grouped, in_time
from .messages import NO_FAULT
from .restarts import STOPS

FOREVER = 1 << 62


class Brakes:
    def gates(self):
        self.signals = grouped(sorted(self.r["signal"], key=lambda g: g.at), lambda g: g.gate)
        self.left = self.ended | {e.number: e.at for e in self.r["left"]}
        for (
            attach,
            *told,
        ) in self.signals.values():  # A newcomer displaces a gateway only once the shard hears it.
            attach.since = next((g.at for g in told if g.what == "safe"), FOREVER)
            attach.until = next(
                (g.at for g in told if g.what == "detached"), self.left.get(attach.process, FOREVER)
            )
        self.attachments = grouped(
            sorted((told[0] for told in self.signals.values()), key=lambda a: a.since), lambda a: a.to
        )

    def gateway_killed(self, hoist, since, until):
        return any(since <= self.ended.get(a.process, 0) <= until for a in self.attachments[hoist])

    def gateway_changed(self, hoist, since, until):
        """Or there was none."""
        return not any(a.since < since and until < a.until for a in self.attachments[hoist])

    def is_safety(self, command):
        return (
            command.priority == "safety" or self.counted[command.run].part == "latch" and not command.release
        )

    def brakes(self):
        party = lambda s: s.by.split("@")[
            -1
        ]  # An actor, or a client's process. Each numbers its own tickets.
        parties = {
            t.sender.split(",")[0]: party(self.sends[t.id])
            for t in self.r["turn"]
            if t.id in self.sends and t.sender
        }
        stops = {
            (party(s), s.ticket): s
            for s in self.r["send"]
            if s.kind == "stop" and s.id in self.sends and s.how != "timer"
        }
        self.stops = grouped(self.kinds["stop"], lambda t: t.actor)
        self.ordered_by = {s.run: s for s in self.sends.values() if s.how == "command" and self.is_safety(s)}
        for g in self.r["signal"]:
            s = self.sends.get(g.id) if g.what in ("command", "safe") else None
            g.turn, g.moves = s and self.counted[s.run], s and g.what == "command" and not self.is_safety(s)
            if g.what == "trip":
                g.send = stops.get((parties.get(g.sender.split(",")[0], g.sender), g.ticket))
                self.require(
                    g.send or g.sender.startswith("Client"),
                    "ghost",
                    "a trip from a turn that does not count",
                    g,
                )
        for attach, *told in self.signals.values():
            crane = attach.to.replace("hoist", "crane")
            words = [g for g in told if g.what not in ("silence", "detached")]
            if words:
                self.require(words[0].what == "safe" and words[0].first, "first_signal", attach, words[:2])
            self.trips(crane, attach, told)
            self.after_stops(crane, attach, told)
            self.silences(attach, told)
        for attachments in self.attachments.values():
            for old, new in pairwise(attachments):
                self.succession(old, new)
        handed = grouped((g for g in self.r["signal"] if g.what == "trip" and g.send), lambda g: g.send.id)
        for answer in self.r["not_braked"]:
            s = self.sends[answer.id]
            for crane in {*(s.recipients if s.how in ZONES else s.to)} - {*answer.rest}:
                hoist = crane.replace("crane", "hoist")
                tripped = any(g.to == hoist and g.before <= answer.at for g in handed[s.id])
                told = (g for a in self.attachments[hoist] for g in self.signals[a.gate])
                ran = {t.run for t in s.turns}
                true = tripped or any(g.turn and g.turn.run in ran and g.before <= answer.at for g in told)
                self.require(
                    true or self.gateway_killed(hoist, s.lo, answer.at + 50 * MS),
                    "false_braked",
                    crane,
                    s,
                    answer,
                )

    def trips(self, crane, attach, told):
        """A trip is open until its own turn, or a later default stop, has counted."""
        seen, latched_at, by = set(), 0, None
        own, defaults = {t.id: t for t in self.stops[crane]}, [t for t in self.stops[crane] if not t.id]
        for g in told:
            if g.what == "trip":
                self.require((g.sender, g.ticket) not in seen, "trip_twice", g)
                seen.add((g.sender, g.ticket))
            if g.what == "trip" and g.send:
                age = g.before - g.send.hi
                self.require(age <= 10_100 * MS and (g.age is None or age <= g.age), "trip_age", g.send, g)
                later = defaults[bisect_left(defaults, g.send.lo, key=lambda t: t.t0) :][:1]
                closed_at = min((t.t1 for t in [own.get(g.send.id), *later] if t), default=FOREVER)
                if g.at < max(self.left.values(), default=FOREVER) - 3000 * MS:
                    self.require(closed_at < FOREVER, "latch_lags_brake", g.send, g)
                latched_at, by = max((latched_at, by), (closed_at, g), key=lambda pair: pair[0])
            elif g.moves:
                self.require(g.turn.actor == crane, "foreign_command", g)
                self.require(g.turn.t0 >= latched_at, "moves_through_trip", by and by.send, by, g.turn, g)

    def after_stops(self, crane, attach, told):
        """Nothing older follows a safety command, later commands wait for it, and it never vanishes."""
        stops, newest, braked_at = self.stops[crane], None, 0
        for g in told:
            if g.moves:
                self.require(
                    not newest or g.turn is newest or g.turn.t0 >= newest.t1,
                    "older_command_follows",
                    newest,
                    g.turn,
                    g,
                )
                seen = self.counted[g.turn.latch].t1 if g.turn.latch in self.counted else 0
                for stop in stops[: bisect_right(stops, seen, key=lambda t: t.t1)][-1:]:
                    self.require(braked_at >= stop.t1, "command_overtakes_stop", stop, g.turn, g)
                # It may be on its way while the stop's command is: that has 20 ms, and then the report's 50.
                for stop in stops[bisect_right(stops, g.turn.t1, key=lambda t: t.t0) :][:1]:
                    self.require(g.before <= stop.t1 + 70 * MS, "moves_after_stop", g.turn, stop, g)
            elif g.what in ("command", "safe"):
                braked_at = g.at
                newest = g.turn if g.turn and (not newest or g.turn.t1 > newest.t1) else newest
        brakes = [g.at for g in told if g.what in ("command", "safe") and not g.moves]
        end = min([attach.until, *(a.at for a in self.attachments[attach.to] if a.since > attach.since)])
        for stop in (t for t in stops if attach.since < t.t0 < end - 500 * MS):
            at = (brakes[bisect_left(brakes, stop.t0) :] or [FOREVER])[0]
            if not {*self.faults(stop.lo, stop.t1 + 70 * MS)} - NO_FAULT:
                self.require(
                    at <= stop.t1 + 70 * MS, "lost_brake", (at - stop.t1) / MS, self.ordered_by.get(stop.run)
                )
                self.spreads["brake_ms_after_turn"].append(at - stop.t1)
            elif stop.t0 < end - 20_000 * MS:
                self.require(at < FOREVER, "lost_brake", self.ordered_by.get(stop.run))
            # A round lasts until all is healthy, but a stop must not wait for that.
            if not any(f.since < stop.t1 + 300 * MS and stop.t0 < f.at + 1500 * MS for f in self.r["fault"]):
                self.require(at <= stop.t1 + 300 * MS, "lost_brake_after_fault", (at - stop.t1) / MS, stop)

    def silences(self, attach, told):
        """It asks for one after 700 ms."""
        last = attach
        for g in (g for g in told if g.what in ("command", "silence")):
            if g.what == "silence":
                self.require(
                    last.what != "silence" and g.at - last.before >= 699 * MS, "false_silence", last, g
                )
            if last.what != "silence" and not self.paused(g.process, last.at, g.at):
                self.require(g.before - last.at <= 800 * MS, "no_silence", last, g)
            last = g

    def succession(self, old, new):
        told, crane = self.signals[new.gate], new.to.replace("hoist", "crane")
        moves = [g for g in told if g.moves][:1]
        if old.since < old.until == self.ended.get(old.process, FOREVER) < new.at:
            for g in moves:
                self.require(
                    any(not t.id and new.before < t.t0 < g.turn.t0 for t in self.stops[crane]),
                    "free_restart",
                    new,
                    g,
                )
        elif moves and self.left.get(old.process, FOREVER) > moves[0].at + 15_000 * MS:
            self.require(self.signals[old.gate][-1].what == "detached", "never_detached", old, new)
            self.require(
                not any(g.moves and g.before > moves[0].at for g in self.signals[old.gate]),
                "two_gateways",
                old,
                new,
            )

    def replays(self):
        """Only a stop is replayed, with its own sender and fields, to an actor or a set that it was sent to."""
        for replay in (it for it in self.r["replay"] if it.run in self.counted):
            t, s = self.counted[replay.run], self.sends.get(replay.id)
            is_true = t.kind in STOPS and (not replay.id or self.may_be_unrecorded(replay.id))
            if s:
                sender = s.by if s.run else "Client"
                is_sent = (s.kind, s.key) == (t.kind, replay.key) and t.actor in s.to and s.lo <= t.t0
                is_true = t.kind in STOPS and is_sent and (t.sender or "").split()[:1] == [sender]
            self.require(is_true, "false_replay", s, t)
            self.figures["replays"] += 1

    def resumes(self):
        for turns in grouped(in_time(self.kinds["stop"], self.kinds["resume"]), lambda t: t.actor).values():
            stop = None
            for t in turns:
                if t.kind == "stop":
                    stop = t
                elif stop and (s := self.sends.get(t.id)):
                    sent = self.counted[s.run].t1 if s.run else s.hi
                    self.require(sent >= stop.t1 or self.is_planned(stop, t), "stale_resume", s, t, stop)

    def stopped_zones(self):
        """A zone is surely stopped if a stop reached a member, and no resume was sent from then until the join."""
        words = grouped(
            (s for s in self.sends.values() if s.how in ZONES and not s.key), lambda s: (s.how, s.kind)
        )
        for cross, joined in (pair for moves in self.moves.values() for pair in zip(moves[::2], moves[1::2])):
            zone = ZONES[joined.key]
            resumed = max((s.hi for s in words[zone, "resume"] if s.lo < joined.t1), default=0)
            stops = [
                s for s in words[zone, "stop"] if s.lo > resumed and any(t.t1 < cross.t0 for t in s.turns)
            ]
            if stops and joined.t0 - cross.t1 > 900 * MS:  # A quicker one had not left yet.
                own = {0, *(s.id for s in words[zone, "stop"])}
                told = any(t.id in own and cross.t0 < t.t0 < joined.t0 for t in self.stops[joined.actor])
                self.require(told, "joined_unstopped", stops[-1], cross, joined)
