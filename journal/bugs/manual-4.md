# manual-4: a permitted change of `zone` hid a shard that had moved

Status: fixed

Found by an independent test of the operator's manual (a model). Three added nodes had replaced the first three, and were then given another zone. No button or gateway found the shard. If the first three came back empty, they started it anew, and a delivered stop was lost. See `testing/bugs/manual/zone-of-successors-changed.py`, also with `anew`.

Cause: a shard is looked for in the zones of its first members. The file could take a node out of those without moving any first member, and no record had the zones.

Fix: `layout.txt` lists the nodes that share a zone, and a node refuses a file that splits them. Empty disks have no record, so a first start also waits for every node that no shard starts on, in any zone. Those are the nodes whose zone can change with no other trace.

The script could not pass a refusal. It now puts the file right after one, and goes on to the same checks.

Test: `cluster_file::a_zone_can_be_renamed_or_joined_with_another_but_not_split` in `crates/tidegate/tests/api`, and `witnesses::a_first_start_waits_for_the_spares_of_other_zones`.

Cost: a spare can no longer change zones under its name. A new shard waits for the spares of other zones, or for `go-on-without`. 0.5.0 refuses a `layout.txt` with the new lines.

A directory that 0.5.0 wrote has no zones on record, so a split at its very next start was still not refused, and narrow keys did not find the shard. Its shards' seats are on record, though. A node with such a directory now refuses a file that puts one of those seats outside its shard's zones. Test: `a_zone_that_is_not_on_record_cannot_lose_a_node_that_holds_a_shard`, on real processes, which fails without that.
