# recovery-9: a gateway that is out of reach while its zone's three nodes are replaced never recovers, and is never told

Status: fixed

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Kind: hang.
- Takes: the gateway is cut off while all nodes that it knows are replaced by appended ones, and retired.
- Seen: 30 s after the cut it has had no lift, a delivered stop is `not_braked`, and it has said nothing. Only `Silence`, if asked for, would brake it. 3 of 3 runs. It recovers in 2 s if it was in reach, if the old nodes still run, or if it knows another node of the zone: 2 of 2 each.
- Cause: it learns of nodes only from known ones (`crates/proto/src/client/census.rs:49`), never reads its file again, and has no signal for having lost them all.

Fix, in three parts. A client that cannot find a shard calls the other nodes that it knows in turn, in any zone, and learns of the new ones from the first that answers. One that hears no node at all reads its cluster file, or asks its `tidegate://` addresses, again every 2 s. And a gateway that no replica has answered for ten rounds is told to go safe. Ending its attachment instead was rejected, since it must outlast a blackout.

If every node that it knows is gone, and its file or addresses name no other, nothing can lead it to the cluster. Its machine has then braked.

Tests: `a_gateway_that_missed_the_replacement_of_all_nodes_reads_its_file_again` and `…_of_its_zone_asks_another` in `crates/tidegate/tests/commands/reaching.rs`, and `reach::a_gateway_that_hears_no_replica_for_ten_seconds_is_told_to_go_safe_once`. Script: `testing/bugs/recovery/gateway-misses-a-move.py`.

Cost: a machine brakes in any outage of its shard that lasts over 10 s. It needs no resume.
