# halts-9: a restore held no machine whose endpoint came afterwards

Status: fixed

Found by an outside test of the fixes to holds and sets (a model), in 3 of 3 runs. A delivered stop was lost, and the machine drove.

Cause: a shard with no endpoint held nothing, so that `status` would not show a hold which refuses nothing.

Fix: it holds its machines, and shows that only once it has an endpoint.

Test: `holds::a_restore_holds_a_machine_whose_endpoint_comes_later` in `crates/tidegate/tests/turns`. The outside script and its control pass.

Cost: in such a shard too, a resume from before the restore is superseded.
