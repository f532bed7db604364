# safe-4: one zone's release moved a machine in another, if a shard with no endpoint kept that zone's set

Status: fixed

Found by an outside test (a model) of the fix of [user-1](user-1.md), in 2 of 2 runs. After a power cut and `release restart --zone yard`, a carrier with no trip drove on the quay, which was still held.

Cause: a shard ends its own hold at once if it guards no machine. A set's primary owner counted as a guard only if the set had trips.

Fix: it counts whenever equipment may join the set. Only the primary owner's hold counts for a set, so keep a zone's set in that zone, as the manual says.

Test: `testing/bugs/run.py safe-4`.
