# rests-9: a state of 2 to 16 MiB may have no space held for its next snapshot

Status: open

Found by an independent reading of the changed tests and manual (a model). The fix of [credits-1](credits-1.md) caused it. On a disk that never had 64 MiB free beyond the node's snapshots, such a state gets no held files. If something else then fills the disk, its entries wait after a few megabytes, stops too. That disk is far smaller than the manual asks for.

The fix stays, since the old bug refused all ordinary work with no other fault. No further fix was tried. `testing/bugs/run.py rests-9` is expected to fail: with 6 MB of state and 60 MB free, deliveries ended after about 14,000 stops.

One was sketched. Ordinary work must leave each snapshot's room free anyway. So a shard could always hold *one* file of that size, if `DiskRoom` counted it as that room and every snapshot were written into it. That costs ordinary work about 1 MiB for each shard. On a full disk the snapshot that comes back has no room to grow, so it helps only until the state does.
