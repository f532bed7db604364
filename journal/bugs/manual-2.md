# manual-2: `status` said that "an empty disk will do" of the only copy of a stop

Status: fixed

Found by an independent test of the operator's procedures (a model). After a blackout one member was down, and another had an old copy of its disk, which it knew to be outdated. With an empty disk for the first, the stop was gone. See `testing/bugs/manual/empty-disk-beside-outdated-one.py`.

Cause: the advice looked only for blank replicas, though recovery also counts outdated ones.

Fix: a replica's status says that it is outdated, and the advice then asks for the missing node's own disk.

Test: `an_empty_disk_is_said_to_do_only_while_both_others_have_data` in `crates/tidegate/src/observe/health.rs`.

Cost: none.
