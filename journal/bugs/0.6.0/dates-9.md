# dates-9: one turn permitted two messages while a rule with `once` stopped being shared

Status: fixed

Found by the swarm of edits, in seeds 9100413 and 9101524 of 3,000. Both edits took `shared` from a `requires` with `once`. The first note blamed a second `after`, which only one of them added.

Cause: a shard with both files granted a permit under each rule, for one turn. A shard that still had only the old file used up the shared one. Once the old rule had gone, the local one let a second message by. Each file alone forbids that pair, though each objects to another of the two messages.

Fix: the page of such a new rule says that it shares its permits. When the shard takes up a file in which that is no longer so, it drops them. The dates of revocations stay.

| Option | Why not |
|---|---|
| Grant nothing under the new rule in step 1 | Its messages would wait for all of that step, which can be a round of restarts. |
| Have the keeper say which permits were used | It merges permits, and does not know their actors. |
| Drop them whenever a shared rule with `once` leaves | That needs no record, but a local rule that had long stood beside it would lose its permits. |

The reverse edit needs nothing: a new shared rule has no permits until every shard reports to it.

Test: `edited::single_use` in `crates/sim/tests/synchronizers`. Its first test failed before the fix. The swarm of edits then passed the 3,000 fresh seeds from 9300000.

Cost: one flag in a page. A permit that was granted during step 1 and is unused at step 2 must be sent again.
