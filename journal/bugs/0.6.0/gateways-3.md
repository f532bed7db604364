# gateways-3: after two fades that were over, a cut-off gateway handed over moves for 1.5 s after a stop

Status: fixed

Found by an outside test of the way from an actor to its machine (a model). A link held packets back for 2 s, twice. It was then quick for half a second, and was cut. Thirty held moves followed a delivered stop, in 7 of 7 runs.

Cause: two slow confirmations made 2 s the usual time. That was also added to a fresh one, which then counted for 2 s after it came.

Fix: a confirmation gets back only time that it has lost itself, so none counts for over 100 ms after it comes. That alone would still let the stale ones at the end of the second fade pass a move. So the allowance is also at most 400 ms.

Test: `older_moves::fades_that_are_over_give_held_moves_no_more_time_in_a_gateway_that_is_cut_off`, where moves went on for 1,513 ms, and `confirmations_that_two_fades_held_back_pass_no_move_long_after_a_stop` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: no ordinary command passes where a commit and the gateway's round trip together take over half a second.
