# brakes-5: while two zones were parted, a joiner drove into a yard whose second button was still pressed

Status: fixed

An outside test found it. It took a cut of over 10 s, and showed in 3 of 3 runs.

**Cause.** The primary owner gave up on the silent shard, and gave the joiner a default stop. Any resume ends that.

**Fix.** Where rules pair the stops, the join waits, `status` shows the hold `machines`, and `release machines` ends the wait. Elsewhere the joiner enters under a row that no button ends.

**Cost.** A join of a paired set waits for as long as a shard with members is silent. Any joiner that enters without that shard's answer needs an operator's resume.

**Test.** `one_that_joins_while_a_shard_is_silent_needs_an_operators_resume` and `and_where_rules_pair_the_stops_it_waits_for_a_release`, in `turns/buttons/lock_outs.rs`.
