# known-19: on a full disk, stops to a shard of over 16 MiB wait

Status: open

Found by an outside reading of the manual and the journal (a model). Space is held for a snapshot of at most 16 MiB. A larger state takes none on a full disk, so its log uses up the reserve, and then stops wait. Where a full disk fails a sync, the node ends. [rests-9](../rests-9.md) is the same for smaller states.

No fix was tried.

Test, expected to fail: `testing/bugs/run.py known-19`, on real processes. With 24 MB of state, deliveries ended after about 34,000 stops. With room on the disks they went on.
