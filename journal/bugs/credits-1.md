# credits-1: a node's own held files fill a disk that had room

Status: fixed

Found by an independent test of the fixes to full disks (a model). The fix of [spares-2](spares-2.md) caused it. With 36 MB of equipment state and 100 MB free, which is far less than the manual asks for, the nodes refused all but stops in 3 of 3 runs. With 54 MB and 120 MB free, stops were unconfirmed from about the 18,900th in one run; another run of that case passed. The earlier code served both. No confirmed data was lost.

Cause: `replenish_next_snapshots` took space down to 8 MiB, while `Room::spare` wants 32 to 48 MiB and ignores the held files. A state that is too large to use them still held 34 MiB.

Fix: the files grow only while that leaves the room of all the node's snapshots and 64 MiB. If their full size does not fit, they get what the last snapshot needs. A state of up to 2 MiB gets that down to 8 MiB as before, since it costs little and keeps stops going on a disk that fills later. A state that is too large gives back all but 4 MiB.

Two other fixes were weighed. Giving the files back when the disk is short would hand them to any program that fills it slowly. Counting them as the snapshots' room would still have left too little in the first case.

Cost: a state of 2 to 16 MiB may have no held files on a disk that never had that room. If something else then fills the disk, its entries wait after a few megabytes. Files that are held already stay, also those that 0.5.0 took.

Tests: `tests::held` in `crates/store`, of which two fail without the fix, and `testing/bugs/credits/held-files-fill-the-disk.py`. That passed once each plain, with `large` and with `--control`.
