# known-12: three failures give the wrong reason

Status: fixed

Found by an outside reading of the manual and the journal (a model). A new leader says `expired` of a message that a rule held, and `time_lost` of one that expired before a blackout. A client calls a send that is backdated past its deadline `deadline_too_short`. Each did fail.

[Wrong reasons](../../wrong-reasons.md) has the background.

Fix: a new leader asks the rules on the message's actor as of its deadline. Under a shared rule it says that the message waited for a pass.

That left a separation that has ended since, which has no cell, a permit that had been dropped, and keys too large to read at once. For those a leader now logs the reason of a message that it has held for a tick, unless the rule will let go before the deadline. It logs the end of that hold too. The cells still come first where they can answer, since they are exact to the last entry.

To log every hold at once would cost a change for each lift that waits 2 ms for its confirmation. To log only the rule's id would save some 60 bytes, but lose the key. A message that was held for under a tick and a commit is `expired` if the cells cannot say, which is true.

The other two are true as they stand. `time_lost` says that the deadline *may* have passed, and a shard knows only the time of its last entry, not that of the blackout. A deadline runs from the backdated time, so one that has passed is too short, and `shortest` says what would do. The Python tests rely on that.

Tests: `inherited_waits` in `crates/tidegate/tests/turns`. `it_names_a_separation_that_has_ended_since` was an expected failure.

The first version dropped the row only where the message was pending. A follower never has it so if one entry accepts and decides it, and the synchronizers' swarm found the replicas differing at its ninth seed.

Cost: up to two changes for a message that is held for over a tick, and at most 256 of the first kind in a tick.
