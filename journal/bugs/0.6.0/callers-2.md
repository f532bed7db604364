# callers-2: after a restore, a follower skipped new stops if the wall clock had been ahead

Status: fixed

Found by an outside test of clients and connectors (a model). With clocks that were 5 minutes fast before the restore, it wrote none of four new stops.

Cause: the shard inferred where the two histories part from the records' times.

Fix: the first leader after a restore or an accepted loss logs a *seam*: the number at which each ring goes on. A reader's place names the last seam that it has passed, so the next one is where its history parts from the shard's. The seams are a table, since a record in the ring could be dropped before the reader comes back. The last seam alone would not do, since a reader can miss two restores. New records that the ring has dropped since are now a `dropped` gap too.

If a further restore has lost the reader's own seam, and not from the same backup, the reader goes back to the shard's first seam. That can repeat events, with their ids. A rollback that no node notices ([rollbacks-1](rollbacks-1.md)) has no seam, and there the times still decide. By reading, the same holds if only a witness shows the rollback, after the shard has gone on. Both are that bug's rest, and neither has a test with a reader.

Test: `history::a_reader_gets_each_stop_once_however_often_the_shard_is_restored` in `crates/sim/tests/contract`. Its first form seemed to lose stops: the lab took an earlier client's report for that of a new client's ticket, and backed up too soon.

Runs: the test fails without the fix. The outside script passes on real processes.

Cost: a table in the state, an event `restored`, and about 25 more bytes in each id after a restore.
