# recovery-10: after a reboot of all hosts, `history` says that a message expired after two days

Status: open

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Kind: wrong answer.
- Takes: all hosts reboot while an accepted message with a 12 s deadline waits, and its sender is gone.
- Seen: `reason` is `expired` and `took_ms` is 172,811,959: "missed after 2days 11s: the deadline passed before its turn could run". Meanwhile `inspect` says "0.000 ms left: released in 5.6 s". 3 of 3 runs; the control, with no reboot, was delivered.
- Cause: the shard waits for the sender until the message has surely expired (`crates/proto/src/leader/backlog/timeless.rs:103`), when `is_timeless` (`:152`) is false, so `leader/waits.rs:34` gives `Expired`. The time taken has the clock's 48 h jump in it.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/recovery/history-says-two-days.py`.
