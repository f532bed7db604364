# carry-5: the upgrade took unedited shared rules for split ones

Status: partly fixed

Found by an outside test of upgrades and restores (a model). Two shared rules overlapped, over a set in two zones. While one zone was down after the upgrade, they held every message in the other.

Cause: a page of 0.6.0 names only its own shard's actors, so the `until` at the others looked new. A split rule starts only on every shard's word.

Fix: 0.6.0 logged a digest of its whole file. The leader works out what that would be for the present file. If they agree, it first completes the old pages.

To compare only the shard's own part of the rule would be simpler, but would miss a real split of other shards' actors.

That left a file that is edited in the same stop as the upgrade. The pages are now completed from [the rules that 0.6.0 ran](../../sets-remember-stops.md#edits-that-come-with-the-upgrade), so that edit is like any other. If the new program cannot compile those rules to the logged digest, nothing shows what has changed, and the rule waits as a split one does.

Test: `rules::book::upgrade::tests::only_unedited_rules_go_on_without_the_word_of_every_shard` in `crates/proto`, and the case `shared` of `testing/bugs/turns/edited-in-the-upgrade.py`. That failed twice with the fix too, since the zone that ran had too few nodes to agree on any edit.

Runs: its script, with an interlock and with demands, passed on real nodes, once each.

Cost: none.
