#!/usr/bin/env python3
"""Checks a record of run.py: `judge.py DIRECTORY [HOW_MANY_TO_SHOW]`."""

import gc
import json
import os
import struct
import sys
from collections import Counter, defaultdict, namedtuple
from functools import cache
from itertools import combinations, pairwise
from pathlib import Path

MS = 1_000_000
WORK, LOCK, LIFT, STOP, QUESTION = range(5)
# `by` is the turn that sent or heard it, or 0 at a client. A send was made between `before` and `after`.
Send = namedtuple("Send", "to sender by group before after terms")
Turn = namedtuple("Turn", "actor prev id fails is_sound began ended")
Told = namedtuple("Told", "id what why at by answer age")


@cache
def word(number):
    return number.to_bytes(8, "little").rstrip(b"\0").decode()


def kind(send):
    return send.terms >> 40


def release(send):
    return (send.terms >> 20 & 0xFFFFF) * MS


def within(send):
    return (send.terms & 0xFFFFF) * MS


class Record:
    def __init__(self, path):
        gc.disable()
        self.sends, self.turns, self.told = {}, {}, []
        for file in Path(path, "trace").iterdir():
            with file.open("rb") as rows:
                # The file is sparse. A row that was only numbered can leave a hole before the last.
                data = rows.read(os.fstat(rows.fileno()).st_blocks * 512 + (1 << 20))
            for number, row in enumerate(struct.iter_unpack("8Q", data), int(file.name) << 32):
                if row[0] == 1:
                    self.sends[number] = Send._make(row[1:])
                elif row[0] == 2:
                    self.turns[number] = Turn._make(row[1:])
                elif row[0] == 3:
                    self.told.append(Told(row[1], word(row[2]), word(row[3]), *row[4:]))
        self.rest = json.loads(Path(path, "record.json").read_text())
        self.counters = Counter()
        for lines in (it.read_text().splitlines() for it in Path(path, "counters").iterdir()):
            for name, count in json.loads(lines[-1] if lines else "{}").items():
                if name in ("ran_in_runs", "ran_at_once", "takeovers", "hand_overs", "waitlisted"):
                    self.counters[name] += count


class Judge:
    def __init__(self, record):
        self.record, self.sends, self.turns = record, record.sends, record.turns
        self.cases, self.failed, self.figures = Counter(), defaultdict(list), Counter()
        self.need("process_died", not any(record.rest["exits"]), record.rest["exits"])
        self.need("process_died", all(it[0] != "DIED" for it in record.rest["faults"]))
        self.chains = {int(actor): [*map(self.chain, ends)] for actor, ends in record.rest["ends"].items()}
        self.places = {run: n for both in self.chains.values() for it in both for n, run in enumerate(it)}
        self.ran, self.groups = {}, defaultdict(list)
        for number, send in self.sends.items():
            if send.group:
                self.groups[send.group].append(number)
        for part in (
            self.deliveries,
            self.outcomes,
            self.order,
            self.whole_groups,
            self.group_order,
            self.rule,
        ):
            part()

    def need(self, name, holds, *evidence):
        self.cases[name] += 1
        holds or self.failed[name].append(evidence)

    def chain(self, run):
        chain = []
        while run:
            chain.append(run)
            run = self.turns[run].prev
        return chain[::-1]

    def deliveries(self):
        for run in self.places:
            if not (turn := self.turns[run]).id:
                continue
            send = self.sends[turn.id]
            self.need("twice", self.ran.setdefault(turn.id, run) == run, send, turn)
            self.need("garbled", turn.is_sound and turn.actor == send.to, send, turn)
            self.need("failure_counts", not turn.fails, send, turn)
            self.need("late", turn.ended <= send.after + within(send), send, turn)
            if release(send):
                self.need("early", turn.began >= send.before + release(send), send, turn)
            if send.by:
                self.need("uncounted_seen", send.by in self.places, send, turn)

    def outcomes(self):
        heard, failing = defaultdict(list), {it.id for it in self.turns.values() if it.fails}
        for told in self.record.told:
            if told.answer:
                self.need("false_answer", self.ran.get(told.id) == told.answer, told, self.ran.get(told.id))
            elif not told.by or told.by in self.places:
                heard[told.id].append(told)
        for number, send in self.sends.items():
            is_unsent = send.by and send.by not in self.places
            if is_unsent or kind(send) == QUESTION or send.group and send.group >> 1 != number:
                continue
            turn, reports = self.turns.get(self.ran.get(number)), heard.get(number, ())
            final = [it for it in reports if it.what not in ("accepted", "unsure")]
            # An actor hears only of failures, and success is not given with its message.
            self.need("no_outcome", final or send.by and turn, send, turn, *reports)
            self.need("two_outcomes", len(final) <= 1, send, *reports)
            for told in reports:
                self.figures[("group " if send.group else "", told.what, told.why)] += 1
                if told.what == "accepted":
                    self.need(
                        "refused_after_accepted", all(it.what != "refused" for it in final), send, *final
                    )
                elif told.what == "unsure":
                    self.need("ran_after_unconfirmed", not turn or turn.ended <= told.at, send, turn, told)
                else:
                    self.need("false_outcome", (told.what == "done") == bool(turn), send, turn, told)
                if told.age and turn:
                    least, most = (it * 1000 for it in divmod(told.age, 1 << 32))
                    self.need(
                        "false_age", told.at - most <= turn.began <= turn.ended <= told.at - least, turn, told
                    )
                if told.why == "handler_" and not send.group:
                    self.figures[("", "handler_", "own" if number in failing else "for time")] += 1

    def order(self):
        """A client's rows are numbered in the order of its sends, and so are those of one turn."""
        lines = defaultdict(list)
        for number, run in self.ran.items():
            send = self.sends[number]
            lines[send.sender, send.to].append((self.places.get(send.by, 0), number, run, kind(send) == STOP))
        for line in map(sorted, lines.values()):
            for part in False, True:
                for a, b in pairwise(it for it in line if it[3] == part):
                    self.need("reordered", self.places[a[2]] < self.places[b[2]], a, b)
            for a, b in pairwise(line):
                if a[3] != b[3]:
                    first, second = self.turns[a[2]], self.turns[b[2]]
                    self.need("reordered_with_stop", first.began <= second.ended, a, first, b, second)

    def whole_groups(self):
        for group, members in self.groups.items():
            turns = [self.turns[self.ran[it]] for it in members if it in self.ran]
            self.need("torn", len(turns) in (0, len(members)), group, len(members), *turns)
            for a, b in pairwise(turns if group & 1 else []):
                self.need("unordered", a.ended <= b.began, a, b)
            self.figures[("ran ", "groups", "wide" if len(members) >= 16 else "narrow")] += bool(turns)

    def group_order(self):
        orders = {}
        for actor, (body, _) in self.chains.items():
            groups = (self.sends[self.turns[run].id].group for run in body if self.turns[run].id)
            orders[actor] = {group: n for n, group in enumerate(filter(None, groups))}
        for (one, here), (other, there) in combinations(orders.items(), 2):
            for a, b in pairwise(it for it in here if it in there):
                self.need("groups_cross", there[a] < there[b], one, other, self.groups[a], self.groups[b])

    def rule(self):
        for body, _ in self.chains.values():
            lock = None
            for turn in (it for it in map(self.turns.get, body) if it.id):
                if kind(self.sends[turn.id]) == LOCK:
                    lock = turn
                elif kind(self.sends[turn.id]) == LIFT:
                    # A lock's turn begins a little before its handler reads the clock, which favours the runtime.
                    self.need("stale_lift", lock and turn.ended <= lock.began + 150 * MS, lock, turn)

    def report(self, shown=3):
        faults = len(self.record.rest["faults"])
        print(f"{len(self.places)} turns of {len(self.turns)} runs; {len(self.sends)} sends;", end=" ")
        print(f"{faults} faults; {dict(self.record.counters)}")
        print(
            {f"{a}{b} {c}".strip(): n for (a, b, c), n in self.figures.most_common()},
            dict(self.cases),
            sep="\n",
        )
        for name, cases in self.failed.items():
            print(f"FAILED {name}: {len(cases)} of {self.cases[name]}")
            for case in cases[:shown]:
                print("   ", *(str(it)[:400] for it in case[:6]), sep="\n    ")
        return bool(self.failed)


if __name__ == "__main__":
    sys.exit(Judge(Record(sys.argv[1])).report(*map(int, sys.argv[2:])))
