# ledger-6: a timer's payload had no limit

Status: fixed

Found by an outside test of the core (a model). Timers gave an ordinary handler 6 MiB and a safety handler 1 MiB, which as messages are refused. One of 20 MiB was followed by a takeover of a live leader.

Cause: sizes were checked where messages are sent and admitted, and a timer passes neither place.

Fix: the turn that sets such a timer fails, and its report gives the size and the limit. That is how a timer that cannot be read back, or too large a state, already ends. Letting the turn count and reporting the timer as missed would lose its payload. Timers that are already stored still run.

Test: `a_turn_that_sets_too_large_a_timer_fails_and_says_why` in `crates/tidegate/tests/api/timer_sizes.rs`.

Cost: a program that passed the manual's limits must keep such data in its state.
