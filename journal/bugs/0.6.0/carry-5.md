# carry-5: the upgrade took unedited shared rules for split ones

Status: partly fixed

Found by an outside test of upgrades and restores (a model). Two shared rules overlapped, over a set in two zones. While one zone was down after the upgrade, they held every message in the other.

Cause: a page of 0.6.0 names only its own shard's actors, so the `until` at the others looked new. A split rule starts only on every shard's word.

Fix: 0.6.0 logged a digest of its whole file. The leader works out what that would be for the present file. If they agree, it first completes the old pages.

To compare only the shard's own part of the rule would be simpler, but would miss a real split of other shards' actors. So a file that is edited in the same stop as the upgrade still waits for every shard, as any split does.

Test: `rules::book::upgrade::tests::only_unedited_rules_go_on_without_the_word_of_every_shard` in `crates/proto`.

Runs: its script, with an interlock and with demands, passed on real nodes, once each.

Cost: none.
