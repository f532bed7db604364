# orders-4: after a power cut from which only a pair returned, an actor's report was late by the outage

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The second fix of [recovery-5](recovery-5.md) caused it. Script: `testing/bugs/orders/parked-message-is-reported-late.py`.

Cause: a waiting message was kept for the third member until it had surely expired, on a clock that had stood still in the outage. I had taken its sender for dead, or for as ignorant as the shard, and forgot that it is owed a report all the same.

Fix: that part is undone. Only a silent sender's messages wait.

Test: `restarts::an_actor_that_runs_is_told_at_once_since_its_deadline_may_have_passed` in `crates/sim/tests/contract`.

Cost: recovery-5 is open again, for actors' messages.
