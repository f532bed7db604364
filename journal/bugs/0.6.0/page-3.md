# page-3: a braked machine was called "NOT braked"

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** Two of a shard's disks hung. The gateway had the trip after 2 ms, and the page said that no gateway had had the stop.

**Cause.** The leader judged by the stop's command alone, which it could not commit.

**Fix.** An open trip that the program has taken counts as braked. From a trip's answer until the next call, the machine is unknown.

**Test.** `a_machine_that_a_trip_has_braked_is_never_called_not_braked` in `crates/sim/tests/contract/presence.rs`.

Cost: none.
