# jobs-11: a true repeat was refused as `id_reused`, if it had a map whose keys are pairs

Status: fixed

An outside test found it, with a restarted Rust feed whose job had a `HashMap` by bay and row.

**Cause.** Maps were sorted by way of JSON, and hashed unsorted where JSON failed. It fails for such keys, and for numbers that are not finite.

**Fix.** Such a message is hashed in postcard, with each map in the order that `derive(Ord)` gives its keys. Sorting by the keys' bytes would be shorter, but would change the ids of `BTreeMap`s, which worked. So every id that 0.8.0 could recognise is still recognised, unless its map has keys with an order of their own.

**Cost.** Those messages are encoded once more, into a tree. Others are as before.

**Tests.** `a_map_that_json_cannot_hold_is_the_same_whatever_its_order` and `such_a_map_that_is_in_order_has_the_id_that_0_8_0_gave_it`.
