# backlogs-6: 200,000 owed reports stalled the next leader

Status: fixed

Found by an independent test of backlogs (a model). Stops failed on other shards of the nodes that took over. Script: `testing/bugs/backlogs/owed-reports-stall-takeover.py`.

Cause: a new leader put every report on the schedule in its first step.

Fix: it reads 512 reports or first turns in a step. An actor's new reports wait until its older ones have been read, so they stay in order.

Test: `owed::a_new_leader_takes_on_owed_reports_in_slices_and_each_is_told_once` in `crates/tidegate/tests/turns`.

Cost: none.
