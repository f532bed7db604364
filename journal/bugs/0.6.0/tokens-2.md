# tokens-2: the first start after the upgrade begins anew if the volumes are not mounted

Status: open

Found by an outside test of the fixes for restores (a model). It is all of admitted-3, for that one start: **stopped machines drive, and the real data is then overwritten.**

Cause: 0.6.0 wrote no token, so an empty mount point looks like a new node.

No fix has been tried. If `apply` was ever used, 0.6.0's `layouts/NODE.version` shows that the node has run. Otherwise nothing does, short of an order for every first start. The upgrade's steps warn of it.

Test, expected to fail: `an_empty_mount_point_at_the_first_start_with_tokens_is_in_doubt` in `crates/store/tests/continuity.rs`.
