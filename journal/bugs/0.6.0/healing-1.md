# healing-1: `go-on-without` loses a stop, and stops no machine

Status: fixed

Found by an outside test of restores (a model). One disk was emptied and another given up, and the machine drove, in 3 of 3 runs.

Cause: a newcomer that a healthy member had watched was excused from the count of lost disks, even if an order had seated it.

Fix: such a newcomer counts as a lost disk. It still causes no second wait, since the operator has accepted that loss.

Test: `going_back::no_loss_of_disks_lets_a_stopped_machine_drive` in `crates/tidegate/tests/turns`.

Runs: the case and its form with a copy passed, once each. The test passed on 3,000 fresh seeds.

Cost: none.
