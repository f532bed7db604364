# applying-12: a killed `apply` leaves a node drained and not retired

Status: open

Found by an outside test of changing a cluster (a model). Ten seconds later the node held nothing, and `status` was healthy. `undrain` brings its shards back.

Cause: the drain is logged before the vote.

Tried: an order that was not logged, and lapsed 3 s after `apply` last repeated it. The finder's script passed. But a paused `apply` then halted shards ([files-1](files-1.md)), which is worse, so the fix was undone.

Not tried: a version that marks the node as leaving, for the nodes to finish. That needs a second vote, and proof that silent shards have left.

It has no test. The one that came with the fix killed `apply` after 40 ms, and so cannot be relied on to fail.
