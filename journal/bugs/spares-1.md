# spares-1: a node whose disk is full cannot start again after about 20 MB of writes to equipment

Status: open

Found by an independent test of the fixes to full disks (a model), which read the cause from the code and from the files that were left. It is a variant of [reports-1](reports-1.md), on tmpfs too. One disk of three was filled once, beside equipment shards of 1.2 MB. Every start then ended with "No space left on device", and another node's death left 30 of 30 stops unconfirmed. With all three disks full, 5,000 to 7,400 stops that each rewrite a latch of 4 KB do it. No confirmed data was lost.

Cause: frames go into segments that are already on disk, whatever the reserve and the spares still hold (`Segments::is_idle`). A state of over 1 MiB takes no snapshot then, so the running saves spend both, and the segments fill again. A start must file all of that before it serves, and has nothing left for it. On tmpfs, spares that a kill left half written also keep their space.

No fix has been tried: it was found too late to change the store and test that.

Test, expected to fail: `testing/bugs/spares/one-full-follower-cannot-start.py` and `testing/bugs/spares/full-node-cannot-start-after-stops.py`.
