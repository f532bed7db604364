# rests-11: at a first start, a set's members wait for a shard in another zone

Status: fixed

Found by an independent reading of the changed tests and manual (a model). It is the cost of the last fix of [tools-8](tools-8.md). A keeper that has never run asks the file's first shard whether its set came with an edit. Until that answers, joins wait, and so do the ordinary turns of members with trips. A broadcast of the set's resumes ends the wait.

Fixed in 0.6.0: [what has no history starts safe](../safe-starts.md), so a keeper asks nobody. A zone that starts before the others takes [one order](mends-6.md). Test: `edited_sets::a_zone_that_is_ordered_to_start_waits_for_no_other` in `crates/tidegate/tests/turns`.
