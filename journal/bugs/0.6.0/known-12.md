# known-12: three failures give the wrong reason

Status: open, if the cells no longer show what held the message

Found by an outside reading of the manual and the journal (a model). A new leader says `expired` of a message that a rule held, and `time_lost` of one that expired before a blackout. A client calls a send that is backdated past its deadline `deadline_too_short`. Each did fail.

[Wrong reasons](../../wrong-reasons.md) has the background.

Fix: a new leader asks the rules on the message's actor as of its deadline. Under a shared rule it says that the message waited for a pass.

Left: a separation that has ended since has no cell. If a permit has been dropped that outlasted the deadline, or the keys are too large to read at once, no rule is blamed. The reason is then `expired`, which is true but names no rule. To log each reason would cost a change for every message that a rule holds.

The other two are true as they stand. `time_lost` says that the deadline *may* have passed, and a shard knows only the time of its last entry, not that of the blackout. A deadline runs from the backdated time, so one that has passed is too short, and `shortest` says what would do. The Python tests rely on that.

Tests: `inherited_waits` in `crates/tidegate/tests/turns`. `it_names_a_separation_that_has_ended_since` is expected to fail.

Cost: none.
