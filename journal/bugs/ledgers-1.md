# ledgers-1: a new leader ran an actor's overdue timers in any order

Status: fixed

Found by an independent test of the core (a model). `leave` and then `enter` fell due in one outage, and ran the other way round. The interlock stayed open, and 46 of 60 cranes drove. Script: `testing/bugs/ledgers/overdue-timers-run-out-of-order.py`.

Cause: an overdue timer went on the schedule as it was read from its hash bucket, and all of them were due at once.

Fix: a new leader reads all timers into its calendar before it schedules any. The first try changed nothing: a shard's first 512 timers are in the last bucket, and reading counted as over when that was begun. The second still let 4 of 60 cranes drive after a kill: the schedule puts overdue work off to where it fits, in growing strides, and a later timer could fit sooner. A timer is now due no earlier than one of its actor that has been put off.

Test: `overdue::timers_that_fall_due_in_one_outage_run_in_their_order` in `crates/tidegate/tests/turns`.

Cost: after a takeover every timer waits until all have been read, where it waited for half of them on average.
