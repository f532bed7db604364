# disks-4: a node on a full disk never catches up, and keeps its seat

Status: fixed

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Promised: "can be killed and restarted".
- Kind: hang.
- Takes: one full disk, and an absence of over 2 MiB of log. The equipment shard's state is 60 KB.
- Seen: the node is seated again, and stays at "catching up". The next death halts the shard's stops: 3 of 3 runs; the control passed 2 of 2. Likewise a spare with a full disk is given a dead node's seat and keeps it, although a sound spare stands by: 2 of 2; the control passed.
- Cause: any snapshot needs 32 MiB to spare (`crates/proto/src/room.rs:72`, `shard/transfer/intake.rs:114`), although the store would write a small one from the reserve. A node accepts a seat whatever its room (`host/mod.rs:191`).

Fix, in three parts. A snapshot of up to 1 MiB always fits, since the store writes it from the reserve, and a larger one needs 20 MiB to spare. A follower that still has no room says so, and counts as away, so a spare takes its seat after `replace_after`. An invitation gives the size of the state, and a node that would be left with under 32 MiB does not answer it. A member that is only out always answers.

Tests: the first three in `room`, `testing/bugs/disks/full-disk-never-catches-up.py` and `testing/bugs/disks/full-spare-keeps-its-seat.py`.

Cost: a shard stays a pair if its only spare is full.
