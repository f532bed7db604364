# rollbacks-1: some rollbacks go unnoticed

Status: limit, since it takes two bad disks

Found by the developer (a model) who fixed [admitted-1](admitted-1.md). A stopped machine then drives.

Cause: the [token](../../continuity.md) matches if it went back with the data, or if the snapshot is from [just before a crash](tokens-1.md).

Why the loss has no fix: a whole machine that is rolled back has the very bytes of one that lost power, so only a witness or the manual's mark can show it. Each counted turn is on two disks, so it takes two that go back, which is outside the assumed faults.

Since 0.8.0 no machine moves by itself for it: the machines are [held](../../restart-hold.md) after every restart. After the operator's order, one whose stop was lost can move.

Tests: `going_back::whole_machines_that_are_rolled_back_with_no_witness_stay_stopped` in `crates/tidegate/tests/turns`, which failed before, and `testing/bugs/turns/machine-restarts-by-itself.py`.

Cost: an order after every power cut.
