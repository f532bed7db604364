# starved-timer: a timer whose thread got no core was reported as a failed handler

Status: fixed

Found by the drills' checker on a starved machine, as `false_outcome`: actors had reports of `Missed(HandlerFailed)` with the runtime's own ticket, though no handler fails in a drill.

Cause: a turn with no deadline was written off as hung once the node's I/O thread had run beside it for 100 ms (safety) or 10 s. That thread is raised when it starves and the workers are not, so it does run on while a job waits for a core. The actor was told that its timer "did not return". The second such try in a row was the last, so starvation could end a timer for good. Reports, hooks and alarms took the same path, and an alarm's failure sends its machines safe.

Fix: every other verdict of `HandlerFailed` for slowness already asks whether the job's thread was seen to work or sleep past its allowance (`job/overrun.rs`). This one now does too. A job that was not is still given up and tried again, and three such threads still pause the actor until one returns, so starvation takes no more threads than a hang.

Waiting for the starved thread instead would save those tries. But where sleep cannot be seen, as without `/proc`, a real hang would then hold its actor for ever.

Test: `blame::a_timer_whose_thread_gets_no_core_has_not_failed_and_runs_once_it_gets_one` in `crates/sim/tests/contract`. The original run was not repeated, so that this was its cause is by reading: no other path gives a timer that reason without a failed or crashed handler.

Runs: nine drills on real processes, on one starved core, had no false outcome and no failed handler. Six were `actor-stops` and `two-zones` beside ten busy loops, and three `loss-and-no-cpu` beside two. Four of the six had late reports, as in [drill-3](drill-3.md). The code from before the fix was not run beside them.
