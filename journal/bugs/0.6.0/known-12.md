# known-12: three failures give the wrong reason

Status: open

Found by an outside reading of the manual and the journal (a model). A new leader says `expired` of a message that a rule held, and `time_lost` of one that expired before a blackout. A client calls a send that is backdated past its deadline `deadline_too_short`. Each did fail.

[Wrong reasons](../../wrong-reasons.md) has the background. No fix was tried.

Test, expected to fail: `open::waits::a_new_leader_names_the_rule_that_held_a_message_until_its_deadline` in `crates/sim/tests/contract`. The other two have none.
