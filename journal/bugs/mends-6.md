# mends-6: a zone that has lost every disk starts anew if no other zone answers

Status: open

What is left of the empty zone and of [tools-7](tools-7.md). Found by two independent tests (models). A site loses power, and one zone boots first with its volumes not mounted. After 2 s without an answer from another zone it serves, with no order. Its machines with trips get their default stop. One with no trip can move, and a shared interlock that has left the rules file is unknown there until another zone is reached. The zone then reports `started_anew`.

Cause: such a zone has the same files, disks and packets as the first zone of a new cluster, which must start alone ([rests-11](rests-11.md)). [Safe starts](../safe-starts.md) has the options.

Fix, not built: log the layout, and let a shard be founded only by the change that adds it.

Test, expected to fail: `edited_sets::a_zone_that_has_run_waits_for_an_order_though_all_others_are_down` in `crates/tidegate/tests/turns`.
