#!/usr/bin/env python3
"""One actor's timers abort, and the sound timers of that kind stand still in every other actor of its shard, unreported.

rig/1 has a timer that repeats every 200 ms. rig/0 has eight timers of the same kind, 100 ms apart, whose handler aborts.
  --reports   rig/0's `outcome` aborts eight times instead, and rig/1 waits for the report of a send that was missed
  --many      sixteen other actors have one such timer each, in place of rig/0's eight
  --control   rig/0's timers are of another kind; with --reports, its `outcome` returns
"""

from rig import *


def late_report(b):
    b.do("rig/0", ("" if CONTROL else "on-report abort;") + "send rig/2 plain control 100;" * 8 + "| fail")
    sleep(9)
    b.do("rig/1", "note sent; send rig/2 plain control 100 | fail")
    notes = wait_for("report", lambda: (notes := b.where("rig/1")["notes"])[1:] and notes, 70)
    say(f"rig/1's send had 100 ms. Its report came after {notes[1][1] - notes[0][1]:.0f} ms:", notes[1][0])
    return notes[1][1] - notes[0][1] > 1500


def many_actors():
    c = Cluster(rigs(17, 'node = "n0"') + MOTORS)
    b, kind = Button(c), "beat" if CONTROL else "plain"
    b.do("rig/16", "tick 200")
    for n in range(16):
        b.do(f"rig/{n}", f"timer {kind} {1000 + 100 * n} key=0 | abort")
    sleep(20)
    state = b.where("rig/16")
    ticks = times(state["notes"], "tick") + [now() * 1000]
    gaps = [round(after - before) for before, after in zip(ticks, ticks[1:])]
    crashed = sum(bool(reports(b.where(f"rig/{n}"))) for n in range(16))
    need(crashed >= 9 and not ended(c), f"the timers of only {crashed} actors crashed, or a node ended")
    say(
        f"{crashed} actors crashed | rig/16 had {len(gaps)} ticks in 20 s, its longest gaps in ms:",
        sorted(gaps)[-4:],
        "| its reports:",
        reports(state),
    )
    return max(gaps) > 1500


def test():
    if "--many" in sys.argv:
        return many_actors()
    c = Cluster(rigs(3, 'node = "n0"') + MOTORS)
    b, kind = Button(c), "beat" if CONTROL else "plain"
    if "--reports" in sys.argv:
        return late_report(b)
    b.do("rig/1", "tick 200")
    b.do("rig/0", ";".join(f"timer {kind} {1000 + 100 * n} key={n}" for n in range(8)) + "| abort")
    sleep(20)
    state, crashed = b.where("rig/1"), reports(b.where("rig/0"))
    ticks = times(state["notes"], "tick") + [now() * 1000]
    gaps = [round(after - before) for before, after in zip(ticks, ticks[1:])]
    need(len(crashed) >= 3 and not ended(c), "the timers did not crash")
    say(
        f"rig/0 had {len(crashed)} crashes | rig/1 had {len(gaps)} ticks in 20 s, its longest gaps in ms:",
        sorted(gaps)[-4:],
        "| its reports:",
        reports(state),
    )
    return max(gaps) > 1500


main(test)
