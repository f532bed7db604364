# mends-4: a zone whose disks all came back empty started anew, and its stopped machine drove

Status: fixed

Found by an independent test of failures (a model), 3 times of 3. The manual allowed it. The machine's set was still stopped, and `status` was healthy.

Cause: a first start asked only its own zone whether the shard had run.

Fixed in 0.6.0: [other zones are asked too](../safe-starts.md#empty-zones-and-appended-shards), and a shard that goes on by an order stops its machines. Tests: `edited_sets::a_zone_that_has_lost_all_its_disks_waits_for_an_order_and_then_starts_stopped` and the one after it, in `crates/tidegate/tests/turns`.
