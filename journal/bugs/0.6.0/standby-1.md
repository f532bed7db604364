# standby-1: a stop can wait for another sender's hung turn

Status: open

Found by a [reading of the manual against the code](../../contradictions.md) (a model), and not by a run. A stop is promised to wait for no other sender's ordinary turn.

Cause: a node's I/O thread runs brief jobs itself. If one hangs, a standby takes over after 1.5 ms, and looks only every 2 ms (`crates/node/src/standby.rs`).

Fix: in part. A standby that finds a stop waiting behind a job that is still too young looks again as soon as the job is old enough, and not a period later. That lowers the bound from 3.5 ms to 2 ms. On a crowded host, the median wait of the test below was 1.7 to 2.2 ms in five runs, and a tenth of the waits took 3 ms or more. A quiet host was not measured.

What is left: those 2 ms. Handing every job to a worker would end them, at two wake-ups each. A shorter period would wake the standby in cycles that are sound.

Test, expected to fail: `standby::tests::a_stop_waits_no_longer_for_a_job_that_hangs_than_for_a_brief_one` in `crates/node`.

Cost: one more `poll` when the standby looks during a job.
