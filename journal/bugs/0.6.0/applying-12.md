# applying-12: a killed `apply` leaves a node drained and not retired

Status: fixed

Found by an outside test of changing a cluster (a model). Ten seconds later the node held nothing, and `status` was healthy. `undrain` brings its shards back.

Cause: the drain is logged before the vote.

Tried: an order that was not logged, and lapsed 3 s after `apply` last repeated it. The finder's script passed. But a paused `apply` then halted shards ([files-1](files-1.md)), which is worse, so the fix was undone.

Fix: the drain is logged with the number of the version that `apply` starts from, and ends when a later version is agreed that has the node in service. `apply` can only have the very next version agreed, so no pause lets it retire a node that has its seats back. If another version comes first, it drains again. A leader that has had no order for 3 s has the nodes agree on a version that changes nothing. Time thus decides only when to vote, and never what is safe.

Rejected: a version that marks the node as leaving, for the nodes to finish. Every retirement would take two votes, and the nodes would need proof that silent shards have left.

Tests: `the_drain_of_an_apply_that_falls_silent_ends_and_is_made_again_before_its_vote`, on real processes, holds the command between its drain and its vote by filling its output. `vacating.rs` in `crates/sim/tests/contract` adds a power cut, and drains by hand, which stay. Both fail if the drain never ends.

Runs: the finder's script and its control each passed once on real processes.

Cost: an abandoned `apply` uses up a version's number. A drain that outlasts `--timeout` is now undone, so a large shard needs a longer one.
