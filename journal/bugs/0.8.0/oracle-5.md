# oracle-5: after an edit to `paired_by` a field, one key's earlier stops stand under only the latest value

Status: fixed

The [oracle of stops](../../oracle-of-stops.md) found it, with seed 1026 of `RULES=1234`. One key stopped a set with `by = b`, and then with `by = a`, while stops were paired by `@sender`. `apply` then paired them by `by`, and `stops` listed only `a`. So a resume with `a` would have ended both.

**Cause.** One holder's stops share a row, which kept only the latest one's fields. So did a set's lists.

**Fix.** A `KeptStop` also keeps its holder's earlier fields, up to 512 bytes, and takes them to joiners. A new leader whose rules tell them apart gives each a row. If some found no room, an overflow row stands for them, which an operator ends. In a set's own list an unnamed stop does.

A row for each payload was the other option. A watchdog with a time in its stops would then fill the table in seconds.

**Cost.** Those fields count against the 20 KiB of a list. A stop without them is stored as in 0.8.0.

**Test.** `an_edit_pairs_each_stop_that_stands` in `turns/oracle/stories.rs`, and that seed.
