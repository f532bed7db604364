# halts-3: a machine that came with its shard's first endpoint drove in a stopped set

Status: fixed

Found by an outside test of the fixes to holds and sets (a model), in 3 of 3 runs. The fix of [latches-4](latches-4.md) caused it.

Cause: a shard with no endpoint never found out whether it came by an edit. At the edit it still took itself to be at a first start, and ignored the answer that the set was stopped.

Fix: such a shard logs its list at once, with its machines as new. Any shard also knows an edit by a digest of the set's members.

Test: `holds::a_machine_that_is_added_to_a_stopped_set_with_its_shards_first_endpoint_is_held` in `crates/tidegate/tests/turns`. The outside script and its control pass.

Cost: none.
