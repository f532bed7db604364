# limits-3: a keeper's restart ends timers whose keys were never closed

Status: fixed

Found by an independent test of what is remembered within bounds (a model). Of 40 timers that had waited past their slack for their actor, 13 were `Missed(Constraint)`, after 1,500 other keys of the rule had opened. That errs on the safe side and is reported, but the reason is false.

Script: `testing/bugs/limits/keepers-restart-ends-free-timers.py`.

Cause: a keeper logged only the last opening in each of 4,096 bins. Its next leader took "not known" for "was held".

Fix: each opening is logged by its cell, and every leader reads that one table. A timer can wait for any time, so the table needs a bound: a bin keeps its latest 16 cells. If 16 others in a timer's bin have opened since its slack ended, which takes tens of thousands of keys in one shard, nobody can know whether it was held. It is then missed, and the reason says that proof was lacking. That is open as [rests-4](rests-4.md).

A timer that asks at the end of its slack was weighed, but cannot do so in an outage.

Test: `owners::a_new_owner_ends_only_the_timers_that_its_rule_held` in `crates/tidegate/tests/turns`.

Cost: a cell's fingerprint for each opening in the log, and up to 65,536 of them, with their times, in a keeper's snapshot.
