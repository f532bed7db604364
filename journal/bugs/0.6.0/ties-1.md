# ties-1: one disk that goes bad twice leaves a shard waiting for an operator

Status: fixed

Found by models during [the refused work](../../refused-work.md). A leader's log lost its end, and an election went on without it. Before the third replica had an entry of the new term, the first disk was put back to a copy that had that end. The shard waits for `go-on-without`. Nothing is lost.

Cause: two logs disagree and the third agrees with both, so neither history wins.

Fix: the third member's vote breaks the tie, as one entry of the winner's would have. That is from 60e17934, which kept the vote in memory, and so still waited if the voter restarted too. It now goes to disk with the election's epoch.

Tests: `standstills::an_end_that_never_counted_gives_way_to_the_election_that_went_on_without_it` in `crates/sim/tests/contract`, with and without that restart. It failed before. So did seed 5054 of the search in the same file.

Cost: about five bytes in a shard's meta.
