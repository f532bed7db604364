# keepers-5: after a takeover, a timer that had been due granted no permit, though none was revoked

Status: fixed

It was the listed cost of the fix of [cores-2](cores-2.md). The timer ran, its permit was left out, and nobody was told.

Cause: a revocation leaves no cell unless its rule sees safety messages, so a new leader had to assume one.

Fix: such revocations are logged by key, in a table like that of [limits-3](limits-3.md), with 1,024 bins of 16. The timer grants its permit unless the table has a later revocation.

Where the table cannot know, the timer still grants nothing, since a wrong permit can move a machine. That is so if thousands of the shard's keys have been revoked since it was due, and at the one takeover that upgrades from 0.5.0 or adds, removes or renames a rule that can close. Since [records-2](records-2.md), other closings fill the table too. That is open as [rests-3](rests-3.md).

Tests: `overdue::a_timer_that_was_due_before_a_takeover_grants_its_permit_unless_that_was_revoked_since` and the one after it, in `crates/tidegate/tests/turns`.

Cost: a fingerprint and a time in the log for each such revocation, and up to 16,384 of them in a snapshot.
