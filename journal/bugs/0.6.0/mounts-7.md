# mounts-7: a node of a pair that is left out of a restore undoes it, if the third starts late

Status: open

Found by an outside test of late mounts and restores (a model). A group was half done in 2 of 2 runs. It is the rest of [tokens-4](tokens-4.md). No confirmed turn of that shard is lost.

Cause: the pair sees one copied or empty disk beside an intact one, and the member that is out is silent.

Why it is open: node for node, that is a pair that has lost one disk in a blackout while its third member is dead. The manual promises that it serves, and a wait would halt its stops for good. A wait of a few seconds would only move the limit.

That was looked at again. A mark by hand would tell a restore from a lost disk, but the manual's restore leaves a node with no copy just empty. Other shards know that they were restored, but not that this one was meant to be. If this one has had their later messages, or they have had its own, `status` now says `shards_disagree`.

Test, expected to fail: `going_back::so_it_does_in_a_pair_whose_third_member_starts_late` in `crates/tidegate/tests/turns`.
