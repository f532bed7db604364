# oracle-5: after an edit to `paired_by` a field, one key's earlier stops stand under only the latest value

Status: open

The [oracle of stops](../../oracle-of-stops.md) found it, with seed 1026 of `RULES=1234`. It was shown only in the simulator. One key stopped a set with `by = b`, and then with `by = a`, while stops were paired by `@sender`. `apply` then paired them by `by`. `stops` listed only `a`, although the manual says that the stops that stand are paired as the new file says. The trial ended there, so no move was shown.

**Cause.** Read, and not traced. Stops of one holder share a row, which keeps the latest one's fields.

**Test.** `an_edit_pairs_each_stop_that_stands`, in `turns/oracle/stories.rs`, is expected to fail.
