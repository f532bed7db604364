# mounts-7: a node of a pair that is left out of a restore undoes it, if the third starts late

Status: fixed by `backup` and `restore`; a limit of copies from earlier releases

Found by an outside test of late mounts and restores (a model). A group was half done in 2 of 2 runs. It is the rest of [tokens-4](tokens-4.md). No confirmed turn of that shard is lost.

Cause: the pair sees one copied or empty disk beside an intact one, and the member that is out is silent.

Why copies have no fix: node for node, that is a pair that has lost one disk in a blackout while its third member is dead. The manual promises that it serves, and a wait would halt its stops for good. A wait of a few seconds would only move the limit.

That was looked at again. A mark by hand would tell a restore from a lost disk, but the manual's restore leaves a node with no copy just empty. Other shards know that they were restored, but not that this one was meant to be. If this one has had their later messages, or they have had its own, `status` now says `shards_disagree`.

The limit of copies is shown by a test that is expected to fail: `going_back::so_it_does_in_a_pair_whose_third_member_starts_late` in `crates/tidegate/tests/turns`.

Since 0.8.0 the manual's restore is [`restore`](../../backups.md#the-identity), which gives the cluster a new identity. The node that is left out opens no session with the restored ones, and stops. `one_of_a_pair_that_is_left_out_undoes_no_restore_though_the_third_starts_late` in `crates/tidegate/tests/commands` shows that on real processes. For copies from earlier releases the case remains, as [the manual says](../../../docs/backups.md#copies-from-earlier-releases).
