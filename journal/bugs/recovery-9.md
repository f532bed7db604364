# recovery-9: a gateway that is out of reach while its zone's three nodes are replaced never recovers, and is never told

Status: open

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Kind: hang.
- Takes: the gateway is cut off while all nodes that it knows are replaced by appended ones, and retired.
- Seen: 30 s after the cut it has had no lift, a delivered stop is `not_braked`, and it has said nothing. Only `Silence`, if asked for, would brake it. 3 of 3 runs. It recovers in 2 s if it was in reach, if the old nodes still run, or if it knows another node of the zone: 2 of 2 each.
- Cause: it learns of nodes only from known ones (`crates/proto/src/client/census.rs:49`), never reads its file again, and has no signal for having lost them all.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/recovery/gateway-misses-a-move.py`.
