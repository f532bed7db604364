# spares-1: a node whose disk is full cannot start again after about 20 MB of writes to equipment

Status: fixed

Found by an independent test of the fixes to full disks (a model), which read the cause from the code and from the files that were left. It is a variant of [reports-1](reports-1.md), on tmpfs too. One disk of three was filled once, beside equipment shards of 1.2 MB. Every start then ended with "No space left on device", and another node's death left 30 of 30 stops unconfirmed. With all three disks full, 5,000 to 7,400 stops that each rewrite a latch of 4 KB do it. No confirmed data was lost.

Cause: frames go into segments that are already on disk, whatever the reserve and the spares still hold (`Segments::is_idle`). A state of over 1 MiB takes no snapshot then, so the running saves spend both, and the segments fill again. A start must file all of that before it serves, and has nothing left for it. On tmpfs, spares that a kill left half written also keep their space.

Fix: on a tight disk the log takes an entry only if the reserve or the spares have room to file it (`crates/store/src/credit.rs`), so a start always has room. Only a snapshot makes more room, so each shard holds the space of its next one in two files of its own (`next_snapshots.rs`), and takes snapshots sooner. A snapshot passes the entries that wait for room, and the checkpoint that names it stands for those that it covers. A start frees half-written spares, and keeps every spare that it sweeps up. A frame keeps to what is left of the last segment.

The first version renamed a held file twice with no sync between. A simulated power cut that kept only the second gave it two names, and a later snapshot overwrote the one in use. The test of power cuts in `tests::spares` found that, in 7 runs of 8.

Cost: 0.2 to 34 MiB more disk for each shard, and about 18 MiB more on ext4. On a full disk a shard writes its whole state after each 512 KiB of log.

Left: an equipment state of over 16 MiB, or one that outgrows its files while the disk is full, takes no snapshot. The node's entries then wait after a few megabytes, but it can start.

Tests: `tests::credit` and `tests::crashes::likewise_when_snapshots_pass_writes_that_wait_for_room` in `crates/store`, `testing/bugs/spares/one-full-follower-cannot-start.py` and `testing/bugs/spares/full-node-cannot-start-after-stops.py`.

Parts of the fix were later taken out one at a time. The store's tests fail without the credit, the held files, their return from a replaced snapshot, the passing snapshot, the wait for its checkpoint, or the sync before a held file is renamed. None fails without the sync after that rename, the freeing of half-written spares, or an install's wait for a snapshot that is being written. `tests::releases` takes each release's directory through starts, writes, snapshots, kills and power cuts, on disks with room and on full ones. It found nothing in 200 runs.
