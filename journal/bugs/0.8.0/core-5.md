# core-5: one large ordered group deposes leader after leader, and other machines' stops fail

Status: fixed

**Found by** an outside test of 0.8.0 (a model).

**How it showed.** An idle cluster had one ordered group of 4,096 cheap turns, and 150 stops a second to other machines. It had 34 to 43 takeovers in 25 s, against 3 to 6 beside groups of 64. The group took 8 to 23 s, or was missed.

**Cause.** Each turn led to a review, which asked for the outlook of all 4,096 members. Each arrival rewrote all their claims. A booking, a word to go and a verdict each reached all in one step.

**Fix.** In a group with over 128 members in a shard, a review looks at the first 128, and at those whose actors have other groups or waiting messages. It waits for arrivals to pause, and rests in proportion to what it looked at. What must reach each member does so in [slices](../../long-steps.md).

**Cost.** Such a group is booked about a millisecond later. A new leader still takes on its provisional turns at once, in 7 to 9 ms at the limit.

**Test.** `largest::the_largest_group_*` and `large_groups_that_share_actors_*` in `crates/sim/tests/contract`, and `testing/bugs/run.py core-5`.
