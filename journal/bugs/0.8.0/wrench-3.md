# wrench-3: a drained node gets replicas again, after a zone's retirement or its zone's first shard

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** other. Nothing is lost. Shards stay on a node of which the operator was told "may be stopped", and `status` is healthy.
- **Takes:** No fault. A node is drained or replaced, and a zone later retires into its zone. With `--no-shard`, its zone had no shard yet.
- **Seen:** `apply` moves the retired zone's shard onto the drained node, for good. By hand, with a drained node in each zone, each zone's shard took the other's drained node, while a free node stayed empty.
- **Cause (read):** A drain is stored only in the shards that were near the node at the time. `tell_drains` (`crates/proto/src/shard/membership.rs:448`) tells only shards with a higher number, and `inherit_drains` (line 473) is obeyed only by a shard that has never had an order.
- **Same mistake elsewhere:** A shard that `go-on-without` starts empty, if no shard with a lower number is in its zone (read only).
- **Likely fix:** Keep drains in the layout. Or have `apply` repeat the zone's drains to the shards that it brings in.
- **Runs:** 2 of 2, and `--no-shard` 2 of 2. Controls 0 of 2.

Test: `testing/bugs/run.py wrench-3` is expected to fail.
