# upkeep-6: after a restore, a spawned actor's address is given to another

Status: fixed

Found by an outside test of upkeep (a model). It showed in 4 of 4 runs.

Cause: the count went on from the backup.

Fix: a restored shard skips a sixteenth of its free addresses, at first 268 million, and a random number up to as many again. The lost count cannot be known, so this is a margin and no proof.

Test: `going_back::a_restore_gives_no_address_twice` in `crates/tidegate/tests/turns`.

Runs: the case passed, once.

Cost: those addresses, and up to two bytes in each later one.
