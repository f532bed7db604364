#!/usr/bin/env python3
"""Checks a record of run.py: `check.py DIRECTORY`."""

import gc
import glob
import heapq
import json
import re
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent))
import cuts
import feeds
import readers
from stalls import Stalls

MS = 1_000_000
SAFETY = {"stop", "resume", "halt", "grant", "revoke"}
UNHELD = {"run", "pulse", *SAFETY}
# Faults that can take any time, or after which nobody may know it.
LONG_FAULTS = {"power", "restore", "backup", "skewed", "upgrading"}

# For each kind that opens an interlock or grants a permit on one actor, those that undo that.
CLOSERS = {"resume": {"stop", "unlock"}, "rest": {"stop", "unlock"}}
CLOSERS |= {"grant": {"revoke", "unlock"}, "lock": {"revoke", "unlock"}}
SHARED_CLOSERS = {"arm": {"disarm"}, "leave": {"enter"}}
EDITED_CLOSERS = {"resume": {"halt"}, "rest": {"halt"}, "arm": {"leave"}}
# For each safety resume, the stops that supersede it whatever their key. An edit of the rules can make `halt` one.
ANY_KEY = {"resume": {"stop", "revoke"}, "grant": {"stop"}}
LOST_OPENING = 2**64 - 2  # The ticket of the report that a turn ran and opened nothing.


def read(folder):
    return (
        json.loads(line) for file in glob.glob(f"{folder}/*") for line in open(file) if line.endswith("\n")
    )


def merged(body, latch):
    """Each chain keeps its order, since a thread that loses its core between two clocks dates its turn too early."""
    return list(heapq.merge(body, latch, key=lambda turn: turn["s"][0]))


def sender(send):
    return send["turn"]["actor"] if "turn" in send else send["sender"]


def sent_at(send):
    return (send["turn"]["s"][0], send["turn"]["t1"]) if "turn" in send else (send["at"], send["at"])


def brief(it):
    if isinstance(it, dict) and "run" in it:
        return f"<{it['actor']} {it['kind']} id={it['id']} key={it['key']} run={it['run']} from={it['from']} {it['s'][0] / MS:.2f}..{it['t1'] / MS:.2f} {it['note']}>"
    if isinstance(it, dict):
        return str({k: brief(v) if k == "turn" else v for k, v in it.items()})
    return str([brief(each) for each in it[:5]]) if isinstance(it, list) else str(it)


class Judge:
    def __init__(self, path):
        gc.disable()
        self.lines = readers.load(path)
        self.record = json.load(open(f"{path}/record.json"))
        self.runs = {run["run"]: run for run in read(f"{path}/trace")}
        self.given_up = {run["run"] for run in read(f"{path}/given-up")}
        cuts.give_up(self)
        self.stalls = Stalls(read(f"{path}/stalls"))
        self.is_crossed = "crossed" in open(f"{path}/rules.toml").read()
        self.cases, self.failed, self.chains = Counter(), defaultdict(list), {}
        self.retired, self.unsure, self.figures = {}, set(), Counter()
        for actor, end in self.record["ends"].items():
            assert isinstance(end, dict), ("no last state", actor, end)
            self.chains[actor] = [self.chain(end["body"]), self.chain(end["latch"])]
        for grave in (turn for turn in self.chains["planner/0"][0] if turn["kind"] == "grave"):
            last = self.runs[grave["by"]]
            self.need("retired_twice", last["actor"] not in self.retired, last)
            self.retired[last["actor"]] = last
            self.chains[last["actor"]] = [self.chain(last["run"]), self.chain(last["note"]["latch"])]
        if any(it[0] in ("power", "restore") for it in self.record["faults"]):
            # Its word of retiring may have been missed with the time lost. Then its last try is taken.
            for run in sorted(self.runs.values(), key=lambda run: -run["s"][0]):
                if run["actor"] not in self.chains and {"do": "retire"} in run["acts"]:
                    self.retired[run["actor"]] = run
                    self.chains[run["actor"]] = [self.chain(run["run"]), self.chain(run["note"]["latch"])]
            sure = {turn["run"] for both in self.chains.values() for turn in both[0]}
            for actor in [it for it in self.retired if self.chains[it][0][0]["by"] not in sure]:
                del self.retired[actor], self.chains[actor]
        self.turns = [turn for both in self.chains.values() for chain in both for turn in chain]
        self.turns.sort(key=lambda turn: turn["s"][0])
        self.counted = {turn["run"] for turn in self.turns}
        # A safety turn beside an actor's last one may count, and no state shows it.
        after = {it["note"]["latch"] or actor for actor, it in self.retired.items()}
        for run in sorted(self.runs.values(), key=lambda run: run["s"][0]):
            if run["part"] == "latch" and (run["prev"] or run["actor"]) in after:
                after.add(run["run"])
                self.unsure.add(run["run"])
        self.unsure_ids = {self.runs[run]["id"] for run in self.unsure}
        self.unsure_acts = {a.get("id") for run in self.unsure for a in self.runs[run]["acts"]}
        self.got = defaultdict(list)
        for turn in self.turns:
            turn["id"] and self.got[turn["id"], turn["actor"]].append(turn)
        self.acts = {a["id"]: {**a, "turn": t} for t in self.turns for a in t["acts"] if "id" in a}
        for a in (a for a in self.record["sends"] if a.get("given_up")):
            self.need("given_up_send_ran", not any((a["id"], to) in self.got for to in a["to"]), a)
        self.record["sends"] = [a for a in self.record["sends"] if not a.get("given_up")]
        self.record["tries"] = [a for a in self.record["tries"] if not a.get("given_up")]
        self.sent = {a["id"]: a for a in self.record["sends"]} | feeds.jobs(self.record["tries"])
        self.kinds = defaultdict(list)
        for turn in self.turns:
            self.kinds[turn["kind"]].append(turn)
        self.places = {t["run"]: n for both in self.chains.values() for it in both for n, t in enumerate(it)}

    def chain(self, at):
        chain = []
        while at:
            assert at not in self.given_up, f"FAILED given_up_turn_returns: {at}"
            chain.append(self.runs[at])
            at = self.runs[at]["prev"]
        return chain[::-1]

    def need(self, name, holds, *evidence):
        self.cases[name] += 1
        holds or self.failed[name].append(evidence)

    def need_in_time(self, name, due, bound, at, *evidence):
        """What is late by no more than the nodes waited for their cores fails under a name of its own."""
        excess = at - due - bound
        is_explained = excess > 0 and self.stalls.within(due, at) >= excess
        self.need(name + "_in_stall" * is_explained, excess <= 0, *evidence, f"{excess / MS:.1f} ms too late")

    def faults(self, since, until):
        return [it for it in self.record["faults"] if it[2] < until and since < it[3] + 1500 * MS]

    def meets_restore(self, since, until):
        """A restore lasts until the operator has released what it closed."""
        restores = (it for it in self.record["faults"] if it[0] in ("restore", "backup"))
        return any(it[2] < until and since < it[3] for it in restores)

    def calm(self, since, until):
        return not self.faults(since, until)

    def doubted_since(self, decided, until):
        """A closing on another clock may count as later than a decision if it ended after this."""
        faults = self.faults(decided, until)
        if any(it[0] in LONG_FAULTS for it in faults):
            return 0
        # A keeper dates a closing of which it has not heard by the end of its pass, which a fault puts off.
        since = min([decided, *(it[2] - 1500 * MS for it in faults)])
        return since - 10 * MS - self.stalls.within(since - 100 * MS, since + 100 * MS)

    def judge(self):
        for part in (self.lives, self.addresses, self.messages, self.timers, self.rules):
            part()
        for module in cuts, feeds, readers:
            module.judge(self)
        return self

    def lives(self):
        self.need("node_died", not any(it[0] == "DIED" for it in self.record["faults"]))
        for name, text in self.record["troubles"]:
            self.need(name, False, text)
        children = Counter(a["child"] for a in self.acts.values() if a["do"] == "spawn")
        for child, times in children.items():
            self.need("address_reused", times == 1, child)
            self.need("child_never_ended", child in self.retired, child)
        for actor, (body, latch) in self.chains.items():
            starts = [turn for turn in body if turn["kind"] == "start"]
            self.need("start", starts == body[:1], actor, body)
            for chain in (body, latch):
                for a, b in zip(chain, chain[1:]):
                    if since := b["note"].get("since"):
                        holds = (
                            since[0] <= b["s"][1] - a["s"][0] + 2000
                            and b["s"][0] - a["s"][1] <= since[1] + 2000
                        )
                        self.need("false_time", holds, a, b)
                    self.need("overlap", a["t1"] <= b["s"][1], a, b)
                    self.need("after_retiring", not any(x["do"] == "retire" for x in a["acts"]), a, b)
        for turn in self.turns:
            by = turn["by"]
            is_caused = not by or by in self.counted or by in self.unsure
            self.need("uncounted_seen", is_caused, turn, self.runs.get(by))
            self.need("garbled", turn["sound"], turn)
            self.need("failure_counts", not turn["note"]["fails"], turn)
            seen = turn["note"].get("latch")
            self.need("uncounted_latch_seen", not seen or seen in self.counted, turn)
        for same in self.got.values():
            self.need("twice", len(same) == 1, same)

    def addresses(self):
        sent = self.sent | self.acts
        for turn in self.turns:
            a = sent.get(turn["id"])
            if a and "to" in a:
                kinds = dict(zip(a["to"], a.get("kinds") or [a["kind"]] * len(a["to"])))
                self.need("misdelivered", kinds.get(turn["actor"]) == turn["kind"], a, turn)
                sender = a["turn"]["actor"] if "turn" in a else "client"
                self.need("false_sender", turn["from"] == sender, a, turn)
            elif a:
                self.need("misdelivered", (a["turn"]["actor"], a["kind"]) == (turn["actor"], turn["kind"]), a)
            elif turn["id"] and not turn["by"]:
                self.need("never_sent", False, turn)

    def messages(self):
        reports, lines = defaultdict(list), defaultdict(list)
        for turn in self.turns:
            if turn["kind"] == "outcome" and not turn["note"]["is_timer"]:
                reports[turn["actor"], turn["note"]["ticket"]].append(turn)
        tries = (it for it in self.runs.values() if it["kind"] == "outcome")
        doubted = {(it["actor"], it["note"]["ticket"]) for it in tries if "Unconf" in it["note"]["outcome"]}
        sends = [a for a in self.acts.values() if "to" in a] + self.record["sends"]
        self.stops, self.words = defaultdict(list), {}
        for a in sends:
            if a.get("priority") == "safety" or a.get("turn", {}).get("part") == "latch":
                for to in a["to"]:
                    self.stops[sender(a), to].append(a)
        for (actor, ticket), turns in reports.items():
            for it in (
                it for it in turns if it["note"]["about"] and it["note"]["about"] not in self.unsure_acts
            ):
                a = self.acts.get(it["note"]["about"])
                holds = a and sender(a) == actor and a.get("ticket", ticket) == ticket
                self.need("report_on_another_send", holds or ticket == LOST_OPENING, it, a)
        for number, a in enumerate(sends):
            if a["id"] in self.unsure_ids:
                continue
            turn, got = a.get("turn"), [self.got.get((a["id"], to), [None])[0] for to in a["to"]]
            by, sent = sender(a), turn["s"] if turn else [a["at"], None]
            is_group = a["do"] in ("atomic", "ordered", "wide")
            for to, ran in zip(a["to"], got):
                if ran:
                    lines[by, to].append((number, a, ran))
                    self.need("early", ran["s"][1] >= sent[0] + a.get("release", 0) * MS, a, ran)
                    if turn and "within" in a:
                        self.need("late", ran["t1"] <= sent[1] + a["within"] * MS, a, ran)
            if is_group:
                self.need("torn", all(got) or not any(got), a, got)
                if a["do"] == "ordered" and all(got):
                    self.need("unordered", all(x["t1"] <= y["s"][1] for x, y in zip(got, got[1:])), a, got)
            if a["do"] == "ask":
                continue
            heard = reports[by, a["ticket"]] if turn else a["results"]
            for to, ran in list(zip(a["to"], got))[: 1 if is_group else None]:
                if turn:
                    own = [it for it in heard if is_group or it["note"]["to"] == to]
                    words = [it["note"]["outcome"] for it in own]
                else:
                    words = [
                        f"{it.get('outcome')}({it.get('reason', '')}".title().replace("_", "") for it in heard
                    ]
                for it in own if turn and ran else []:
                    if age := it["note"].get("age"):
                        for each in got if is_group and all(got) else [ran]:
                            self.need(
                                "age_too_great", age[0] <= it["s"][1] - each["t1"] + MS // 10, a, each, it
                            )
                            self.need(
                                "age_too_small", age[1] + 30 * MS >= it["s"][0] - each["s"][1], a, each, it
                            )
                final = [word for word in words if not word.startswith("Unconfirmed")]
                self.words[a["id"]] = final
                # A success that was not asked for comes first only after a failed try at an `Unconfirmed`.
                if "unreported" in a and own:
                    is_due = own[0]["t1"] >= sent[0] + a["within"] * MS and (by, a["ticket"]) in doubted
                    self.need("unasked_success", is_due or not words[0].startswith("Deliv"), a, words)
                self.need("two_outcomes", len(final) <= 1 and len(set(words)) == len(words), a, words)
                self.need("final_first", not final or words[-1] == final[-1], a, words)
                if by not in self.retired and a["do"] != "answer" and not a.get("killed"):
                    self.need("no_outcome", words or ran and "unreported" in a, a, ran)
                    turn and self.need(
                        "never_settles", final or "last: false" not in "".join(words[-1:]), a, ran, words
                    )
                    if turn and own and self.calm(sent[0], own[0]["t1"]):
                        due, told = sent[1] + a["within"] * MS, own[0]["s"][0] - own[0]["note"]["held"]
                        bound = 50 * MS + a["within"] * MS // 500
                        self.need_in_time("late_actor_report", due, bound, told, a, own[0])
                for it, word in zip(own, words) if turn else []:
                    if word.startswith("Unconfirmed"):
                        self.need("ran_after_unconfirmed", not ran or ran["t1"] <= it["s"][1], a, ran, it)
                for word in final:
                    told = own[-1]["t1"] if turn else heard[-1]["at"]
                    name = re.match(r"\w+(\(\w*)?", word)[0]
                    self.figures[name if not word.startswith("Deliv") else "Delivered"] += 1
                    self.need("false_outcome", word.startswith("Deliv") == bool(ran), a, ran, word)
                    if "(Retired" in word:
                        self.need("false_retired", any(it in self.retired for it in a["to"]), a, word)
                    if "(Superseded" in word:
                        self.need("false_superseded", self.gave_way(a, told), a, word)
                    if "(TimeLost" in word:
                        is_cut = any(it[0] == "power" for it in self.faults(sent[0], told))
                        self.need("false_time_lost", is_cut or self.meets_restore(sent[0], told), a)
                    odd = re.search(
                        r"\((NoSuch|NoHandler|Restored|Forbidden|InvalidGroup|TooLarge|NotA)", word
                    )
                    self.need("odd_reason", not odd, a, word)
                    is_doubt = "in doubt" in word or "been lost" in word
                    self.need("needless_doubt", not is_doubt or self.meets_restore(sent[0], told), a, word)
        self.order(lines)
        self.patience(sends)

    def gave_way(self, a, told):
        """Whether a later safety message of its sender, or a later closing, can have superseded a send."""
        turn, (sent, _) = a.get("turn"), sent_at(a)
        seen = self.places.get(turn and turn["note"].get("latch"), -1)
        for stop in (it for to in a["to"] for it in self.stops[sender(a), to] if it is not a):
            by = stop.get("turn")
            is_unseen = (
                by and (turn["part"], by["part"]) == ("body", "latch") and self.places[by["run"]] > seen
            )
            # An ordinary turn's declared stop leaves when that turn counts, behind what a safety turn sent meanwhile.
            is_overtaken = (
                by and (turn["part"], by["part"]) == ("latch", "body") and sent <= by["t1"] + 50 * MS
            )
            is_overtaken = is_overtaken and stop["kind"] in ("stop", "revoke")
            if (is_unseen or is_overtaken or sent <= sent_at(stop)[1]) and sent_at(stop)[0] <= told:
                return True
        kinds = zip(a["to"], a.get("kinds") or [a["kind"]] * len(a["to"]))
        return any(
            self.was_superseded(
                to, kind, a.get("key"), self.doubted_since(self.decided_at(a, kind), told), told
            )
            for to, kind in kinds
        )

    def decided_at(self, a: dict[str, Any], kind: str) -> int:
        """A resume that a timer's handler sends counts from when the timer was set."""
        timer = self.acts.get(a["turn"]["id"], {}) if "turn" in a else {}
        is_timers_resume = kind in ANY_KEY and timer.get("do") in ("timer", "stimer")
        return sent_at(timer if is_timers_resume else a)[0]

    def patience(self, sends):
        """An actor's message that nothing holds for its last 8 s arrives, since no fault lasts so long."""
        held_until = defaultdict(int)
        for a in (a for a in sends if "turn" in a and "within" in a):
            sent, pair = a["turn"]["s"][0], (sender(a), a["to"][0])
            due = sent + a["within"] * MS
            if (a["do"], a.get("kind")) == ("send", "run") and due - max(sent, held_until[pair]) >= 8000 * MS:
                is_excused = any(
                    it[0] in LONG_FAULTS or it[3] - it[2] > 6000 * MS for it in self.faults(sent, due)
                )
                lost = re.search("Expired|Delayed|TooShort|Uncertain", "".join(self.words.get(a["id"], [])))
                self.need("patient_message_lost", is_excused or not lost, a, self.words.get(a["id"]))
            elif (a["do"], a.get("kind")) != ("send", "run") or a["release"]:
                for to in a["to"]:
                    ran = self.got.get((a["id"], to))
                    held_until[pair[0], to] = max(held_until[pair[0], to], ran[0]["t1"] if ran else due)

    def order(self, lines):
        for line in lines.values():
            # Between one chain and another, places decide, and no clock is needed.
            chains = defaultdict(list)
            for number, a, ran in line:
                part, place = (a["turn"]["part"], self.places[a["turn"]["run"]]) if "turn" in a else ("", 0)
                chains[part, ran["part"]].append((place, number, a, ran))
            for chain in chains.values():
                for (*_, a, x), (*_, b, y) in pairwise(sorted(chain)):
                    self.need("reordered", self.places[x["run"]] < self.places[y["run"]], a, x, b, y)
            # Sends are numbered by the start of their turns.
            for at, (_, a, x) in enumerate(line):
                for _, b, y in line[at + 1 : at + 4]:
                    if (
                        "turn" in a
                        and a["turn"]["part"] != b["turn"]["part"]
                        and a["turn"]["t1"] > b["turn"]["s"][0]
                    ):
                        continue
                    # Two turns of one part have their order from its chain, which is surer than their times.
                    is_swapped = (
                        "turn" in a
                        and a["turn"]["part"] == b["turn"]["part"]
                        and self.places[a["turn"]["run"]] > self.places[b["turn"]["run"]]
                    )
                    first, second = (y, x) if is_swapped else (x, y)
                    is_in_order = first["s"][0] <= second["s"][1] or self.passes_uncommitted_stop(b, a, x)
                    self.need("reordered", is_in_order, a, x, b, y)

    def passes_uncommitted_stop(self, b: dict[str, Any], a: dict[str, Any], ran: dict[str, Any]) -> bool:
        """An ordinary turn's stop, `a`, has no place in the order until that turn is committed. It surely was, once
        anything that it had sent or set began to run."""
        if "turn" not in a or (a["turn"]["part"], b["turn"]["part"]) != ("body", "latch"):
            return False
        is_edited = any(it[0] in ("edit", "apply") for it in self.record["faults"])
        is_stop = ran["kind"] in ("stop", "revoke") or (is_edited and ran["kind"] == "halt")
        caused = (it for it in self.turns if it["by"] == a["turn"]["run"])
        return is_stop and all(b["turn"]["s"][0] < it["s"][1] for it in caused)

    def timers(self):
        told, self.retried = defaultdict(list), {it["id"] for it in self.runs.values() if it["note"]["fails"]}
        for turn in self.turns:
            if turn["kind"] == "outcome" and turn["note"]["is_timer"]:
                told[turn["note"]["about"]].append(turn)
                self.figures["timer " + re.match(r"\w+(\(\w*)?", turn["note"]["outcome"])[0]] += 1
        for actor, (body, latch) in self.chains.items():
            pending, asked, ended = {}, {}, {}
            for turn in merged(body, latch):
                a = self.acts.get(turn["id"], {})
                if a.get("do") in ("timer", "stimer"):
                    due = [at + a["after"] * MS for at in a["turn"]["s"]]
                    if a["kind"] in UNHELD and self.calm(due[0] - 2000 * MS, turn["t1"]):
                        bound = (a["slack"] + 50) * MS + a["after"] * MS // 500
                        is_retried = a["id"] in self.retried
                        is_retried or self.need_in_time("late_timer", due[1], bound, turn["s"][0], a, turn)
                    self.need("timer_early", turn["s"][1] >= due[0], a, turn)
                    if "deadline" in a and a["do"] == "timer":
                        self.need("timer_late", turn["t1"] <= due[1] + a["deadline"] * MS, a, turn)
                    gone = [it for it in told[a["id"]] if "HandlerFailed" not in it["note"]["outcome"]]
                    self.need("missed_timer_ran", not gone, a, turn, gone)
                    by = ended.get(a["id"])
                    if by and a["do"] == "stimer" and (by["part"] == "body" or a["turn"]["part"] == "body"):
                        # An ordinary turn counts some time after it has run.
                        by = by["part"] == "latch" and by or None
                    self.need("cancelled_timer_ran", not by, a, turn, by)
                    if pending.get((a["kind"], a["n"])) == a["id"]:
                        del pending[a["kind"], a["n"]]
                for question in (turn["note"].get("answers"), turn["note"].get("question")):
                    if question is not None:
                        ask = asked.pop(question, None)
                        self.need("question_ends_twice", ask, turn)
                        if ask and turn["kind"] == "unanswered":
                            self.need(
                                "unanswered_early",
                                turn["s"][1] >= ask["turn"]["s"][0] + ask["within"] * MS,
                                ask,
                                turn,
                            )
                for a in turn["acts"]:
                    if a["do"] == "ask":
                        asked[a["question"]] = self.acts[a["id"]]
                    if a["do"] in ("timer", "stimer", "cancel", "scancel"):
                        ended[pending.pop((a["kind"], a["n"]), None)] = turn
                        if "timer" in a["do"]:
                            pending[a["kind"], a["n"]] = a["id"]
            if actor not in self.retired:
                self.need("question_open", not asked, actor, list(asked.values()))
                for a in map(self.acts.get, pending.values()):
                    if a["do"] == "timer" or a["turn"]["part"] == "latch":
                        self.need("timer_lost", told[a["id"]], a)
        for about, turns in told.items():
            if about and turns:
                failures = sum("HandlerFailed" in it["note"]["outcome"] for it in turns)
                self.need("timer_told_twice", failures <= 1 and len(turns) - failures <= 1, turns)
                a = self.acts.get(about)
                for it in turns if a else []:
                    if it["note"]["outcome"] == "Missed(Superseded)":
                        setter, failures = a["turn"], failures + 1
                        since = setter["s"][0] - MS
                        if a["kind"] in SHARED_CLOSERS:  # Its keeper has another clock, as for a message.
                            since = self.doubted_since(since, it["t1"])
                        holds = self.was_superseded(
                            setter["actor"], a["kind"], a["key"], since, it["t1"], setter
                        )
                        self.need("needless_supersession", holds, a, it)
                if a and a["kind"] in UNHELD and "deadline" not in a:
                    self.need("free_timer_missed", failures == len(turns), a, turns)

    def was_superseded(self, actor, kind, key, since, until, setter=None):
        """An opening that was decided at `since` gives way to a later closing, but not to the turn that set it."""
        is_edited = any(it[0] in ("edit", "apply") for it in self.record["faults"])
        closers = (CLOSERS | SHARED_CLOSERS).get(kind, set()) | EDITED_CLOSERS.get(is_edited and kind, set())
        # An edit can give `arm` a revocation that its rule has not heard, which then takes its own start for one.
        edits = (it for it in self.record["faults"] if it[0] in ("edit", "apply"))
        if kind == "arm" and any(it[2] < until and since < it[3] for it in edits):
            return True
        any_key = ANY_KEY[kind] | ({"halt"} if is_edited else set()) if kind in ANY_KEY else set()
        # A restore supersedes resumes, and drops every permit.
        return (kind in (*ANY_KEY, "lock", "arm") and self.meets_restore(since, until)) or any(
            turn is not setter
            and (kind in SHARED_CLOSERS or turn["actor"] == actor)
            and (closer in any_key or key in (None, turn["key"]))
            and since <= turn["t1"]
            and turn["s"][0] < until
            for closer in closers | any_key
            for turn in self.kinds[closer]
        )

    def follows(self, opening, closing):
        """Whether an opening may have been decided after a closing. One sender's sends are decided in their order."""
        a, b = (self.acts.get(it["id"]) or self.sent.get(it["id"]) for it in (closing, opening))
        if not b:
            return True
        is_pair = (
            a and "to" in a and "to" in b and sender(a) == sender(b) and closing["actor"] == opening["actor"]
        )
        if is_pair and sent_at(a)[0] <= sent_at(b)[1]:
            return True
        if a and "after" in a and "after" in b and a["turn"] is b["turn"]:  # One turn has planned a pause.
            return b["after"] > a["after"] or b["turn"]["t1"] >= closing["s"][0]
        # A client's send went through a pipe, so only its release says how early it was made.
        decided = b["turn"]["t1"] if "turn" in b else opening["s"][1] - b["release"] * MS
        return decided >= closing["s"][0]

    def requires(self, turns, message, after, revoked_by, within, at_least=0):
        permits, revoked = defaultdict(list), {}
        for turn in turns:
            live = permits[turn["key"]]
            if turn["kind"] == after:
                by = revoked.get(turn["key"])
                live.append(
                    {"turn": turn, "ends": 1 << 62, "older_than": by and not self.follows(turn, by) and by}
                )
            elif turn["kind"] in revoked_by:
                revoked[turn["key"]] = turn
                for permit in live[-60:]:
                    permit["ends"] = min(permit["ends"], turn["t1"])
            elif turn["kind"] == message:
                good = [
                    it
                    for it in live[-200:]
                    if turn["t1"] <= it["turn"]["s"][1] + within * MS
                    and turn["s"][0] <= it["ends"]
                    and turn["s"][1] >= it["turn"]["t1"] + at_least * MS
                ]
                self.need(f"requires_{message}", good, turn, live[-2:])
                fresh = [it for it in good if not it["older_than"] or turn["s"][0] <= it["older_than"]["t1"]]
                good and self.need("moves_on_older_permit", fresh, turn, good[-1])
                good and live.remove((fresh or good)[0])

    def lost_openings(self, actor, turns):
        """A permit's timer that is older than a revocation runs, grants nothing, and says so."""
        revoked, lost = {}, []
        for turn in turns:
            if turn["kind"] in CLOSERS["lock"]:
                revoked[turn["key"]] = turn
            elif turn["kind"] == "lock" and (by := revoked.get(turn["key"])) and by["t1"] < turn["s"][0]:
                lost += [] if self.follows(turn, by) else [turn]
        told = [it for it in turns if it["kind"] == "outcome" and it["note"]["ticket"] == LOST_OPENING]
        if actor not in self.retired:
            self.owed("lost_opening_untold", lost, told, None)

    def lately(self, turns, message, after, within):
        last = None
        for turn in turns:
            last = turn if turn["kind"] == after else last
            if turn["kind"] == message:
                self.need(f"lately_{message}", last and turn["t1"] <= last["s"][1] + within * MS, last, turn)

    def apart(self, turns, message, after, at_least, keyed):
        last = defaultdict(list)
        for turn in turns:
            earlier = last[keyed and turn["key"]]
            for it in earlier[-3:] if turn["kind"] in message.split() else []:
                beside = it["part"] == "latch" and turn["s"][0] <= it["t1"]
                self.need(
                    f"separation_{message}", beside or turn["s"][1] >= it["t1"] + at_least * MS, it, turn
                )
            turn["kind"] in after and earlier.append(turn)

    def silences(self, turns, after, ends, within, until):
        """The demands that surely lapsed, and how many may have."""
        sure, maybe, open = [], 0, []
        for turn in [*turns, None]:
            if turn is None or turn["kind"] in ends:
                at, ended = (turn["s"][0], turn["t1"]) if turn else (until, until)
                sure += [it for it in open[:1] if at > it["t1"] + (within + 1) * MS]
                maybe += len(open)
                open, _ = [], ended
            turn and turn["kind"] == after and open.append(turn)
        return sure, maybe

    def owed(self, name, sure, alarms, within):
        left = list(alarms)
        for it in sorted(sure, key=lambda it: -it["t1"]):
            self.need(name, left and left.pop()["t1"] > it["s"][0], it, within)

    def rules(self):
        for actor, (body, latch) in self.chains.items():
            if not any(t["kind"] not in ("run", "start", "outcome") for t in body) or actor.startswith(
                "planner"
            ):
                continue
            turns, closed, cycle = merged(body, latch), {}, None
            unopened = defaultdict(list)  # The closings that no opening has followed.
            self.requires(turns, "lift", "lock", ("unlock", "revoke"), 400)
            self.lost_openings(actor, turns)
            self.requires(turns, "drive", "grant", ("unlock", "revoke"), 600, 5)
            if self.is_crossed:
                self.apart(turns, "hoist fire", ("hoist", "fire"), 20, False)
                self.lately(turns, "hoist", "grant", 2000)
            self.apart(turns, "tick", ("tick", "halt"), 80, False)
            for turn in turns:
                kind, by = turn["kind"], closed.get(turn["key"])
                if kind in ("stop", "unlock"):
                    closed[turn["key"]] = by or turn
                    unopened[turn["key"]].append(turn)
                elif kind in ("resume", "rest"):
                    closed[turn["key"]] = None
                    unopened[turn["key"]] = [it for it in unopened[turn["key"]] if not self.follows(turn, it)]
                elif kind == "haul":
                    self.need("interlock", not by or turn["s"][0] <= by["t1"], by, turn)
                    ended = [it for it in unopened[turn["key"]] if it["t1"] < turn["s"][0]]
                    self.need("moves_on_older_restart", not ended, turn, ended)
                elif kind == "cycle":
                    cycle = turn
                elif kind == "cross":
                    number = cycle and (turn["s"][1] - cycle["t1"] - 20 * MS) // (100 * MS)
                    self.need(
                        "window",
                        cycle and turn["t1"] <= cycle["s"][1] + (60 + 100 * number) * MS,
                        cycle,
                        turn,
                    )
                elif kind == "ease" and (a := self.acts.get(turn["id"])):
                    self.need("not_before", turn["s"][1] >= a["turn"]["s"][0] + 40 * MS, a, turn)
                    limit = a["turn"]["s"][1] + (302 + a.get("after", 0)) * MS
                    self.need("deadline_rule", turn["t1"] <= limit, a, turn)
            if actor not in self.retired:
                sure, maybe = self.silences(body, "beat", ("beat", "rest"), 300, self.record["end"])
                near = [t for t in body if t["kind"] == "alarm"]
                far = [t for t in self.chains["planner/1"][0] if t["kind"] == "siren" and t["from"] == actor]
                self.owed("alarm_lost", sure, near, 300)
                self.owed("far_alarm_lost", sure, far, 300)
                self.need(
                    "alarms_differ", len(near) == len(far) <= maybe, actor, len(near), len(far), len(sure)
                )
        self.requires(self.turns, "fire", "arm", ("disarm",), 400)
        if self.is_crossed:
            self.apart(self.turns, "enter fire", ("enter", "fire"), 15, False)
            self.lately(self.turns, "lift", "arm", 1000)
        self.apart(self.turns, "horn", ("horn",), 60, True)
        sure, _ = self.silences(self.turns, "ping", ("pong",), 100, self.record["end"])
        self.owed(
            "shared_alarm_lost", sure, [t for t in self.chains["planner/2"][0] if t["kind"] == "lost"], 100
        )
        inside, sides = Counter(), defaultdict(list)
        gathered = {"open": ("crane/0", "crane/1"), "pass": ("crane/2", "crane/3")}
        for turn in self.turns:
            kind, key = turn["kind"], turn["key"]
            if kind in ("enter", "leave"):
                inside[key] = max(0, inside[key] + (1 if kind == "enter" else -1))
                kind == "enter" and self.need("at_most", inside[key] <= 2, turn)
            if kind == "hoist" or turn["actor"] in gathered.get(kind, ()):
                sides[kind, key].append(turn)
        for key in {key for _, key in sides}:
            hoists, opens, passes = (sides[kind, key] for kind in ("hoist", "open", "pass"))
            self.need("gathered_torn", len(hoists) % 2 == 0 and len(opens) == len(passes), key)
            # From the last, since a restore may have left an earlier group half done.
            for a, b in [*zip(hoists[-2::-2], hoists[::-2]), *zip(opens[::-1], passes[::-1])]:
                self.need("gathered_apart", b["t1"] - a["s"][1] <= 100 * MS, a, b)
                self.need("gathered_unordered", a["kind"] == "hoist" or a["t1"] <= b["s"][1], a, b)


def main(path, shown=2, make=Judge):
    judge = make(path).judge()
    print(
        len(judge.turns),
        "turns of",
        len(judge.runs),
        "runs;",
        len(judge.record["faults"]),
        "faults;",
        sum(judge.cases.values()),
        "cases",
    )
    since, until = judge.turns[0]["t1"], judge.turns[-1]["t1"]
    stalled = 100 * judge.stalls.within(since, until) // (until - since)
    print(dict(judge.figures.most_common(16), percent_in_stall=stalled))
    for name, cases in judge.failed.items():
        print(f"FAILED {name}: {len(cases)} of {judge.cases[name]}")
        for case in cases[:shown]:
            print("    ", "\n        ".join(brief(it)[:700] for it in case))
    return bool(judge.failed)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 2))
