# gateways-5: a late stop waited behind older safety moves, which were handed over for seconds

Status: fixed

Found by an outside test of the way from an actor to its machine (a model). Two hundred safety moves of 4 kB piled up in a cut, and a stop behind them expired. The gateway was then handed all 200 over 3.3 s before it went safe, in 5 of 5 runs.

Cause: a line whose last command had expired was sent only each 100 ms, 24 KiB at a time. Nothing said that a stop lay ahead. A slow program had the same wait in the gate's own queue.

Fix: a word that has no room for a late command, or a declared stop's, names it. The gate then goes safe and supersedes all before it. In the queue, a late command waits behind at most four others and for at most 50 ms, and a declared stop's behind none. A receipt for a part of a line brings the next part at once.

At first a late command superseded all that was ahead of it. The script of [gateways-1](gateways-1.md) showed what that costs: with nothing declared, the one that is in time can be the stop, and the late one a move.

Test: `older_moves::a_late_stop_does_not_wait_behind_the_safety_moves_that_piled_up_in_a_cut` and `nor_behind_those_that_a_slow_program_has_yet_to_take` in `crates/sim/tests/contract`, and `testing/bugs/turns/late-stop-behind-moves.py` in CI.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: safety commands that are still in time are `Missed(Superseded)` in such a backlog.
