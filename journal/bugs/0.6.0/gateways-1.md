# gateways-1: a safety move from before another actor's stop was handed over after that stop

Status: fixed

Found by an outside test of the way from an actor to its machine (a model). Two actors commanded one endpoint, through half a second of lost packets. One sent `drive`. The other sent `stop` and then the same `drive`, which expired. The gateway got the stop, "go safe", and then the first `drive`, in about 14 of 16 rounds.

Cause: two actors' commands that say the same may pass each other. A line remembered only what its last command said, so the stop before that was forgotten.

Fix: a line also remembers when it last said anything else (`brake/progress.rs`). A command passes only if it is the same as all that may be later. One that was lost, only warned of, only named in a welcome or turned into "go safe" is the same as none.

Test: `older_moves::an_older_safety_move_does_not_follow_a_stop_although_the_stopper_then_sent_the_same_move` and `gateway_swarm` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: where one actor's stop is late, another's identical one becomes "go safe" too.
