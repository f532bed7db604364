# dates-5: after a marked rollback of whole machines, a newer shard began anew

Status: fixed

Found by an outside test of the fixes for stops (a model). Its stopped machine drove, and `status` was healthy. The first mend of [tokens-6](tokens-6.md) caused it.

Cause: a copy doubted only as many shards as the token counted, and the token had gone back too.

Fix: a directory that was marked by hand doubts every shard.

Test: `a_mark_by_hand_doubts_newer_shards_too` in `crates/store/tests/continuity.rs`.

Cost: a zone that is added in the same start waits for an order.
