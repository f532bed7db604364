# recovery-3: a damaged frame was warned of, but its shard was still trusted

Status: fixed

An independent test of recovery (a model) found it: with a shard's last frames damaged on both nodes of a pair, a delivered turn was gone (`testing/bugs/recovery/damaged-frame-not-blank.py`).

A shard was marked only if it had a record of its own beyond the hole. An unreadable frame does not say whose records it held.

Every frame now ends with a witness: how far each shard was durable when the frame was begun. A shard that falls short of any witness, in either pool, is blank. So only damage to the node's very last write goes unseen, and an idle node writes once a second. In an older directory a damaged frame makes every shard blank.

The test is `a_shard_whose_last_frame_is_damaged_is_blank_if_any_other_has_written_since`. A frame grows by about 13 bytes for each shard.
