# steps-1: accepted work with a narrow window may miss while `apply` changes the rules

Status: open

Found by models during [the refused work](../../refused-work.md). In 3 of 600 seeds there, one accepted message or group missed during an `apply`, with no fault.

Cause, by reading: every shard is handed over and back, and a window of 5 ms can fall in the gap. 0.6.0 also takes up new rules by a hand-over. In 60e17934 a leader takes the step within its term.

It shows in the simulator with 1,400 held messages a second while the rules change, and not without the change. Of 2,000 with syncs of 2 ms, 12 missed with windows of 5 ms, 4 with 6 ms, and none with 8 or 10 ms. With the default syncs none missed, down to 4 ms. Each figure is from one seed.

Not fixed. Steady traffic has no lull to wait for, and what was accepted long ago may lie in any gap that a leader picks. So the leader must take new rules within its term. That was not ported, since 0.7.0's fixes for edits all rest on the start of a term.

Test, expected to fail: `open::hand_overs::held_messages_that_were_accepted_do_not_miss_while_the_rules_change` in `crates/sim/tests/contract`.
