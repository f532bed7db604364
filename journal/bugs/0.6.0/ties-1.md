# ties-1: one disk that goes bad twice leaves a shard waiting for an operator

Status: open

Found by models during [the refused work](../../refused-work.md). A leader's log lost its end, and an election went on without it. Before the third replica had an entry of the new term, the first disk was put back to a copy that had that end. The shard waits for `go-on-without`. Nothing is lost.

Cause: two logs disagree and the third agrees with both, so neither history wins.

In 60e17934 the third member's vote breaks the tie, unless that member has restarted too. That has not been taken.

Test, expected to fail: `open::waits::an_end_that_never_counted_gives_way_to_the_election_that_went_on_without_it` in `crates/sim/tests/contract`.
