# commits-1: after a crash, a replica's snapshot could hold later changes, so that replicas differed

Status: fixed

Found by the simulator's comparison of replicas, when [the work on links](../../link-fixes.md) moved seed 1000000006 of the swarm. One replica had a report that the others had long told, and some of its history twice. Had it led, the actor would have been told twice. By reading, rules' cells, fences and sets were exposed in the same way.

It first looked like a fault of that work, and then like the time in a report, which each replica notes for itself. Digests of every table after every entry showed a snapshot of entry 195 whose outbox was right, and whose reports and history were those of entry 213 or later.

Cause: to save cache misses, most commits visit five tables of about forty. A node that starts first commits what it had noted, and then goes back to its log's end if a crash has cost it entries. That step was passed over like any other, so the other tables took the lost entries' places for committed, and kept no way back from them. A snapshot, or an entry that a new leader replaced, then left their changes in. The comment that this "can cost memory, and nothing else" held only for commits that go forward.

Fix: a commit that goes back visits every table.

Test: `every_table_can_undo_what_follows_a_commit_that_has_gone_back` in `crates/proto/src/state/commits.rs`. It was not shown on real processes, where it takes a loss of power.

Cost: none.
