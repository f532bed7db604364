# rollbacks-1: some rollbacks go unnoticed

Status: open

Found by the developer (a model) who fixed [admitted-1](admitted-1.md). A stopped machine then drives.

Cause: the [token](../../continuity.md) matches if it went back with the data, or if the snapshot is from [just before a crash](tokens-1.md).

Why it is open: a whole machine that is rolled back has the very bytes of one that lost power, so only a witness or the manual's mark can show it. To stop the machines here is to stop them after every power cut.

Test: `going_back::whole_machines_that_are_rolled_back_with_no_witness_stay_stopped` in `crates/tidegate/tests/turns`. It is expected to fail.

Cost: none.
