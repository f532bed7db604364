# admitted-6: after a restore, an old receipt swallowed a new stop

Status: fixed

Found by an outside test of what the manual admitted (a model). [hatches-1](../hatches-1.md) had named the case and left it. A gateway ran on through a restore, and a delivered stop told it nothing, in 8 of 8 aimed runs.

Cause: a receipt gave only a number, and the restored shard had given that number to the new stop.

Fix: a command's name is its number and the end of its turn, as its shard logged it. Receipts and each outcome in them carry that name. A replica ignores a name that its log lacks, and a leader detaches that gateway, after a commit. The gate keeps the last 1,024 names of each line. That replaces both its guess from the clocks and the replica's clamp of the number.

Test: `named_answers::a_gateway_that_has_had_lost_commands_ends_before_any_new_stop_though_no_receipt_of_its_arrives` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: one time for each receipt and outcome on the wire. A gateway that has had lost commands can be detached before the next safety command, if an old one is repeated.
