# credits-1: a node's own held files fill a disk that had room

Status: open

Found by an independent test of the fixes to full disks (a model). The fix of [spares-2](spares-2.md) caused it. With 36 MB of equipment state and 100 MB free, which is far less than the manual asks for, the nodes refused all but stops in 3 of 3 runs. With 54 MB and 120 MB free, stops were unconfirmed from about the 18,900th in one run; another run of that case passed. The earlier code served both. No confirmed data was lost.

Cause: `replenish_next_snapshots` takes space down to 8 MiB, while `Room::spare` wants 32 to 48 MiB and ignores the held files. A state that is too large to use them still holds 34 MiB.

No fix has been tried: it was found too late to change the store and test that. The held files could leave the snapshots' room and 48 MiB free, and hold nothing for such a state. The fix of spares-1 and spares-2 stays, since without it a full node cannot start.

Test, expected to fail: `testing/bugs/credits/held-files-fill-the-disk.py`, also with `large`.
