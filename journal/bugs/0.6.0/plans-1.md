# plans-1: a slightly slow stop went behind safety work that was due later, and missed

Status: fixed

Found by an outside test of the latest fixes (a model), on real processes with no fault. A stop of 0.2 ms missed in 9 of 10 tries. The first fix of [waiters-6](waiters-6.md) caused it.

Cause: every slow stop was due a whole window late, and no test protected its own deadline.

Fix: slow stops keep their own deadlines and reserve all that they take, up to 5 ms of excess in any 20. Beyond that one is due 2.5 ms late. One that takes no worker is late only by a 64th of its excess. They also share batches again: with a job each, the same test saw a zone of 68 take 20 ms instead of 16. That was not measured again.

Test: `slow_stops::a_slow_stop_does_not_miss_behind_safety_messages_that_are_due_later` in `crates/tidegate/tests/turns`, which fails without the fix.

Cost: sound stops can wait for 5 ms of their neighbours' excess.
