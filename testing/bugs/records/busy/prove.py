"""One change to a record for each check, which that check must notice."""

import copy

from judge import LIFT, MS, STOP, Judge, Record, kind, release


def changes(j):
    """Each gives the sends, the turns and the reports that it replaces or adds."""
    ran = [(number, j.sends[number], run, j.turns[run]) for number, run in j.ran.items()]

    def first(test):
        return next(it for it in ran if test(it[1]))

    def turn(test, **fields):
        *_, run, old = first(test)
        return {}, {run: old._replace(**fields)}, []

    def plain(send):
        return not send.by and not send.group and not kind(send)

    def told(*outcomes, **fields):
        done = next(it for it in j.record.told if it.what == "done")
        return {}, {}, [done._replace(what=it, **fields) for it in outcomes]

    def swap(pairs):
        a, b = next(pairs)
        return {}, {a[2]: a[3]._replace(id=b[0]), b[2]: b[3]._replace(id=a[0])}, []

    def twice():
        a, b = next((a, b) for a, b in zip(ran, ran[1:]) if a[1].to == b[1].to)
        return {}, {b[2]: b[3]._replace(id=a[0])}, []

    def crossing():
        members = [it for it in ran if it[1].group]
        for a, b in zip(members, members[1:]):
            shared = [{j.sends[it].to for it in j.groups[each[1].group]} for each in (a, b)]
            if a[1].to == b[1].to and len(shared[0] & shared[1]) > 1:
                yield a, b

    def uncounted():
        number, send, *_ = first(lambda it: it.by)
        return {number: send._replace(by=1)}, {}, []

    def unreported():
        number, send, *_ = first(plain)
        return {number | 1 << 60: send}, {}, []

    def late_stops():
        return {}, {it[2]: it[3]._replace(began=0, ended=0) for it in ran if kind(it[1]) == STOP}, []

    return dict(
        twice=twice,
        garbled=lambda: turn(plain, is_sound=0),
        failure_counts=lambda: turn(plain, fails=1),
        late=lambda: turn(plain, ended=first(plain)[1].after + 2021 * MS),
        early=lambda: turn(release, began=0),
        uncounted_seen=uncounted,
        false_answer=lambda: told("", answer=1),
        false_age=lambda: told("done", age=1),
        no_outcome=unreported,
        two_outcomes=lambda: told("done"),
        false_outcome=lambda: turn(plain, id=0),
        refused_after_accepted=lambda: told("accepted", "refused"),
        ran_after_unconfirmed=lambda: told("unsure", at=0),
        reordered=lambda: swap((a, b) for a, b in zip(ran, ran[1:]) if a[1][:2] == b[1][:2] and plain(a[1])),
        reordered_with_stop=late_stops,
        torn=lambda: turn(lambda it: it.group, id=0),
        unordered=lambda: turn(lambda it: it.group & 1 and j.sends[it.group >> 1] is not it, began=0),
        groups_cross=lambda: swap(crossing()),
        stale_lift=lambda: turn(lambda it: kind(it) == LIFT, ended=1 << 62),
    )


def prove(path):
    """Only checks that had a case in this round can be tried."""
    record, unnoticed = Record(path), []
    sound = Judge(record)
    tried = {name: change for name, change in changes(sound).items() if sound.cases[name]}
    for name, change in tried.items():
        (sends, turns, told), changed = change(), copy.copy(record)
        changed.sends, changed.turns, changed.told = (
            record.sends | sends,
            record.turns | turns,
            record.told + told,
        )
        unnoticed += [name] * (len(Judge(changed).failed[name]) <= len(sound.failed.get(name, [])))
    print("corrupted for:", *tried)
    for name in unnoticed:
        print(f"FAILED unnoticed_{name}: 1 of 1")
    return not unnoticed
