#!/usr/bin/env python3
"""Spawning, retiring, joining and leaving in every shape of turn, judged from what the actors then say.

Shapes: plain, large (100 KB), and both as members of atomic, ordered, aborted and wide groups. All is read again after a full restart.
  --faults    nodes are killed, paused and cut off meanwhile
"""

import random
import sys

sys.path.insert(0, "testing/bugs/turns")
from rig import *

# Each has what is sent first, the turn, and then the sets that it must be in, its `joined` turns and whether it lives.
CASES = {
    "spawn": ("", "spawn a; spawn b", "quay", 0, True),
    "retire": ("", "timer plain 1 1; spawn a; retire", "quay", 0, False),
    "join": ("", "join yard", "quay yard", 1, True),
    "leave": ("", "leave quay", "", 0, True),
    "cross": ("", "join yard; leave quay", "yard", 1, True),
    "call-off": ("join yard; leave quay", "leave yard", "quay", 0, True),
    "leave-join": ("", "leave quay; join quay", "quay", 1, True),
    "join-twice": ("", "join yard; join yard", "quay yard", 1, True),
    "join-again": ("join yard", "join yard", "quay yard", 1, True),
    "join-leave": ("", "join yard; leave yard", "quay", 0, True),
    "leave-retire": ("", "leave quay; retire", "", 0, False),
    "cross-retire": ("", "join yard; leave quay; retire", "yard", 0, False),
    "timer-twice": ("", "timer plain 1 1; timer plain 1 1", "quay", 0, True),
}
SHAPES = [(how, large) for how in ("to", "atomic", "ordered", "aborted", "wide") for large in (False, True)]
FAULTS = "--faults" in sys.argv


def faults(c, until):
    while now() < until:
        n, how = random.randrange(3), random.choice(("kill", "pause", "cut"))
        sleep(random.uniform(0, 0.15))
        if how == "kill":
            c.kill(n), sleep(0.2), c.start(n), sleep(0.6)
        elif how == "pause":
            c.pause(n), sleep(random.uniform(0.02, 0.4)), c.unpause(n)
        else:
            c.cut_nodes([n], [m for m in range(3) if m != n]), sleep(random.uniform(0.05, 0.4)), c.heal()


def test():
    cells = [(case, shape) for shape in SHAPES for case in CASES]
    spare = len(cells) + 1
    c = Cluster(
        rigs(spare + len(cells) + 16) + MOTORS + changing("quay", '"rig"') + changing("yard", '"rig/0"'), TRIP
    ).attend()
    b, first, lines, _behind, wide = Button(c), Button(c), {}, {}, {}
    thread = threading.Thread(target=faults, args=(c, now() + 5 * FAULTS))
    thread.start()
    group = lambda how, members: b.write(
        json.dumps({how: members, "priority": "control", "within_ms": 20000})
    )
    member = lambda n, then="": {"to": f"rig/{n}", "kind": "plain", "message": {"then": then}}
    for n, (case, (how, large)) in enumerate(cells, 1):
        before, turn = CASES[case][:2]
        then = f"count turn; {'grow 100000; ' * large}send rig/0 plain control 30000; {turn} | count sent:{n}"
        then = (
            then if "join" not in turn else then.replace("send rig/0 plain control 30000; ", "").split("|")[0]
        )
        if before:
            b.post(f"rig/{n}", "plain", {"then": before}, "control", 20000)
        if how == "to":
            lines[n] = b.post(f"rig/{n}", "plain", {"then": then}, "control", 20000)
        elif how == "aborted":
            lines[n] = group("ordered", [member(n, then), member(spare + n, "fail")])
        elif how != "wide":
            lines[n] = group(how, [member(n, then), member(spare + n)])
        else:
            wide[n] = member(n, then)
            if len(wide) < len(CASES):
                continue
            line = group("atomic", [*wide.values(), *(member(spare + len(cells) + m) for m in range(1, 8))])
            lines.update(dict.fromkeys(wide, line))
            for m in wide:
                first.post(f"rig/{m}", "plain", {"then": "count other"}, "control", 20000)
            wide = {}
        sleep(random.uniform(0, 0.06 if FAULTS else 0.01))
    thread.join()
    b.sync()
    c.healthy()
    sleep(4)
    wrong, judged = [], 0
    for stage in ("running", "restarted"):
        reports = {
            zone: {
                it["to"]: it.get("reason", it["outcome"])
                for it in b.send(zone, "urgent", how="broadcast", within=2000)
            }
            for zone in ("quay", "yard")
        }
        sent = b.where("rig/0")["counts"]
        for n, (case, shape) in enumerate(cells, 1):
            (before, turn, sets, joined, lives), actor, outcome = (
                CASES[case],
                f"rig/{n}",
                b.out[lines[n]][0]["outcome"],
            )
            if outcome == "unconfirmed" or outcome != "delivered" and before:
                continue
            if outcome != "delivered":
                turn, sets, joined, lives = "", "quay", 0, True
            judged += 1
            seen = {
                "sets": " ".join(zone for zone in reports if actor in reports[zone]),
                "sent": sent.get(f"sent:{n}", 0),
            }
            due = {"sets": sets, "sent": int(bool(turn) and "join" not in turn)}
            seen["lives"], due["lives"] = (
                b.send(actor, "plain", None, "control", 2000)[0].get("reason") != "retired",
                lives,
            )
            if seen["lives"]:
                seen["counts"] = {k: v for k, v in b.where(actor)["counts"].items() if k != "other"}
                if before and seen["counts"].get("joined", 0) == joined + 1 and FAULTS:
                    # The first join was confirmed before the turn.
                    joined, due["sets"] = joined + 1, "" if case == "call-off" else sets
                counts = {"turn": int(bool(turn)), "joined": joined, f"sent:{n}": int("timer" in turn)}
                counts.update(
                    {f"{what}:{tag}": int("spawn" in turn) for what in ("started", "greeted") for tag in "ab"}
                )
                due["counts"] = {k: v for k, v in counts.items() if v}
            if seen != due:
                wrong.append((stage, case, shape, outcome, seen, due))
        if stage == "running":
            c.down()
            c.up()
            b.where("rig/0")
            sleep(1)
    for it in wrong[:12]:
        say(*it)
    outcomes = [b.out[line][0].get("reason", b.out[line][0]["outcome"]) for line in lines.values()]
    say(f"{judged} judged, {len(wrong)} wrong;", {it: outcomes.count(it) for it in set(outcomes)})
    panics = [line for n in range(3) for line in open(f"{c.dir}/n{n}.log") if "panick" in line]
    say("panics:", panics[:3])
    return wrong or panics


main(test)
