# waiters-3: a slow turn cost messages with a later release their time

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. The fix of [strain-1](strain-1.md) caused it. After one turn of 300 ms, later bulk took the time of accepted control.

Cause: all of a hanging actor's queues were suspended, and nothing woke one before its release.

Fix: only queues whose first message has been released are suspended.

Test: `held_backlogs::a_slow_turn_leaves_messages_with_a_later_release_their_time` in `crates/sim/tests/contract`.

Cost: none is known.

Runs: the case that found it showed before the fix and passed after it, once each. The simulated test was not run without the fix.
