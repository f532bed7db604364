# disks-6: a node that dies while it catches up takes both healthy nodes past the memory bound

Status: fixed

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise.
- Takes: a wiped node dies during its catch-up, under steady writes of 100 KB to the usual six shards.
- Seen: peaks of 947, 989 and 1,052 MB against a bound of 608, in 3 of 3 runs. The control, which dies after it has caught up, peaked at 447.
- Cause: its place in the log is kept for 60 s, even once it is out (`crates/proto/src/shard/transfer/mod.rs:33,109`), with up to 128 MiB for each shard (`shard/snapshots.rs:128,239`). Nothing bounds the node's sum.

Fix: a node's shards share 160 MiB for such logs (`Room::may_pin`). Equal parts might all be too small for any catch-up to end. So each may have what those before it have left, equipment's first, between 8 and 128 MiB.

Tests: `room::the_logs_that_are_kept_for_a_node_that_died_while_it_caught_up_share_one_bound`, which found 300 MiB on each node without the fix, and `testing/bugs/disks/healthy-nodes-outgrow-memory.py`, which peaked at 502 MB with it.

Cost: while several shards catch up under heavy writes, the later ones refuse bulk and normal work sooner, and may fetch their snapshots again.
