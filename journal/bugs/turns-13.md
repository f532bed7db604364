# turns-13: a heartbeat that is delivered in time raises its watchdog, if its group's verdict comes after the limit

Status: closed; the promise could not hold, and was restated

Found by an independent test of turns (a model). Lines of code below are those of 27bd9fb.

- Promised: an alarm is for an unmet demand. Kind: wrong answer, on the safe side. It may be the right choice, but no document says so.
- Takes: plain use: the heartbeat is a member of a group with a slow member.
- Saw: heartbeats count at 0 and 375 ms, and the cancel at 780 ms, under a limit of 500 ms. The stop runs all the same. Control, a quick group: none.
- Cause: `review_cells` (leader/rules/review.rs:24) does not look at provisional turns, which rules remember only at the verdict.

No fix is possible. At the limit, the actor's shard holds a provisional turn and no verdict. Two runs look the same there: in one the group goes on to count, and in the other its decider has lost its quorum, and it is undone a minute later. The second needs its alarm within a tick, so the first gets it too.

Two ways round were weighed. Holding the alarm until the verdict makes it late by as long as any fault in any of the group's zones. Giving the group the demand's limit as its own would make accepted groups miss, and a verdict that is logged just inside the limit can still arrive after it. The manual now says that a turn meets a demand only once it counts.

Refusing such heartbeats was weighed too. `check` cannot see them, since a sender forms a group as it runs. To refuse the group then would turn a rare needless alarm into a certain one, as that heartbeat would never count, and would break programs whose groups are quick.

So the promise is: a demand is met by a turn that *counts* by its limit. The alarm that remains is on the safe side.

Test: `alarms::a_heartbeat_in_a_group_meets_its_watchdog_only_if_the_verdict_comes_by_the_limit` in `crates/tidegate/tests/turns`. It replaces a script that showed the same on real processes and called it a failure.

Test, expected to fail: `decided::open::a_heartbeat_that_runs_in_time_in_a_slow_group_meets_its_watchdog`.
