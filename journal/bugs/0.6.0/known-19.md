# known-19: on a full disk, stops to a shard of over 16 MiB wait

Status: partly fixed

Found by an outside reading of the manual and the journal (a model). Space was held for a snapshot of at most 16 MiB. A larger state took none on a full disk, so its log used up the reserve, and then stops waited. With 24 MB of state, deliveries ended after about 34,000 stops.

Fix: an equipment shard's two files follow its state and log at any size. Beyond 16 MiB they grow only while five times all that equipment stores is free besides, or they would fill the disk themselves, as in [credits-1](../credits-1.md).

One file that counts as the next snapshot's room was weighed, as [rests-9](../rests-9.md) sketches. The snapshot that comes back in its place is as small as the state was, so a state that has grown since would get just one snapshot.

The first fix never shrank them, so an outside test (a model) found 189 MiB held for a state of 0.3 MB. They now shrink once they are three times too large.

Left: a disk that never had that room, which is rests-9, and a state that outgrows its files while the disk is full. Where a full disk fails a sync, the node ends.

Tests: `a_large_state_has_them_only_on_an_ample_disk_and_keeps_them_when_that_fills` in `crates/store`, and `testing/bugs/run.py known-19` on real processes, which now delivers all 80,000 stops. The test that is expected to fail is `run.py rests-9`.

Cost: on a disk with room, such a shard holds up to four times its state more. On a full one it writes a snapshot for each 512 KiB of log.
