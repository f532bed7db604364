# disks-6: a node that dies while it catches up takes both healthy nodes past the memory bound

Status: open

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise.
- Takes: a wiped node dies during its catch-up, under steady writes of 100 KB to the usual six shards.
- Seen: peaks of 947, 989 and 1,052 MB against a bound of 608, in 3 of 3 runs. The control, which dies after it has caught up, peaked at 447.
- Cause: its place in the log is kept for 60 s, even once it is out (`crates/proto/src/shard/transfer/mod.rs:33,109`), with up to 128 MiB for each shard (`shard/snapshots.rs:128,239`). Nothing bounds the node's sum.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/disks/healthy-nodes-outgrow-memory.py`.
