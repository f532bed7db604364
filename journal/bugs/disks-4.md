# disks-4: a node on a full disk never catches up, and keeps its seat

Status: open

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Promised: "can be killed and restarted".
- Kind: hang.
- Takes: one full disk, and an absence of over 2 MiB of log. The equipment shard's state is 60 KB.
- Seen: the node is seated again, and stays at "catching up". The next death halts the shard's stops: 3 of 3 runs; the control passed 2 of 2. Likewise a spare with a full disk is given a dead node's seat and keeps it, although a sound spare stands by: 2 of 2; the control passed.
- Cause: any snapshot needs 32 MiB to spare (`crates/proto/src/room.rs:72`, `shard/transfer/intake.rs:114`), although the store would write a small one from the reserve. A node accepts a seat whatever its room (`host/mod.rs:191`).

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/disks/full-disk-never-catches-up.py`, `testing/bugs/disks/full-spare-keeps-its-seat.py`.
