# waiters-1: freed control lost its time to later bulk

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. The fix of [strain-1](strain-1.md) caused it. A rule was met 18 s before the deadline, and 18 of 20 accepted messages missed.

Cause: a queue was booked again only when its worker came to its first message. Bulk with nearer deadlines kept that from happening.

Fix: booking begins when the first message is woken. An open line wakes 256 more on each tick.

Test: `held_backlogs::freed_control_has_its_time_back_before_later_bulk_can_take_it` in `crates/sim/tests/contract`.

Cost: a queue that is woken in vain has its bookings until its worker comes to it.

Runs: the case that found it showed before the fix and passed after it, once each. The simulated test was not run without the fix.
