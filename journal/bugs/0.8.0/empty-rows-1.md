# empty-rows-1: a node could read a damaged snapshot for ever

Status: fixed

The simulator's `fuzz::a_node_reads_or_sets_aside_any_entry_and_snapshot` found it before the release of 0.9.0, once a new table had moved its mutations. It had not ended after 20 minutes. On a real disk the damage would have to pass the checksum too.

**Cause.** One table had rows of no bytes. A damaged count of rows was then never cut short by the end of the snapshot.

**Fix.** Its row takes a byte. No other table has such rows.

**Test.** That one, though only by the chance of its mutations.
