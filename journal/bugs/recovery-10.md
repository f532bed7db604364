# recovery-10: after a reboot of all hosts, `history` says that a message expired after two days

Status: fixed

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Kind: wrong answer.
- Takes: all hosts reboot while an accepted message with a 12 s deadline waits, and its sender is gone.
- Seen: `reason` is `expired` and `took_ms` is 172,811,959: "missed after 2days 11s: the deadline passed before its turn could run". Meanwhile `inspect` says "0.000 ms left: released in 5.6 s". 3 of 3 runs; the control, with no reboot, was delivered.
- Cause: the shard waits for the sender until the message has surely expired (`crates/proto/src/leader/backlog/timeless.rs:103`), when `is_timeless` (`:152`) is false, so `leader/waits.rs:34` gives `Expired`. The time taken has the clock's 48 h jump in it.

Fix: a miss is `TimeLost` if the message may have had time left when the time was lost and no sender has said how much, however long the shard then waited (`Outages::cost_it_its_time`). A record of something that spans the loss has the least time that can have passed, since there is no most. That covers commands too.

Tests: `restarts::the_miss_says_that_the_time_was_lost_however_long_the_sender_was_waited_for`, `history::the_time_that_a_message_took_has_no_jump_of_a_clock_that_lost_the_time`, and `testing/bugs/recovery/history-says-two-days.py`.

Cost: none. While such a message waits, `inspect` still shows no time left, since the shard cannot show any.
