# mends-6: a zone that has lost every disk starts anew if no other zone answers

Status: fixed

What is left of the empty zone and of [tools-7](tools-7.md). Found by two independent tests (models). A site loses power, and one zone boots first with its volumes not mounted. After 2 s without an answer from another zone it serves, with no order. Its machines with trips get their default stop. One with no trip can move, and a shared interlock that has left the rules file is unknown there until another zone is reached. The zone then reports `started_anew`.

Cause: such a zone has the same files, disks and packets as the first zone of a new cluster, which must start alone ([rests-11](rests-11.md)). [Safe starts](../safe-starts.md) has the options.

Fixed in 0.6.0: a first start [waits for its informants](../safe-starts.md#empty-zones-and-appended-shards) or for an order. Test: `edited_sets::a_zone_on_empty_disks_waits_for_the_other_zones` in `crates/tidegate/tests/turns`.
